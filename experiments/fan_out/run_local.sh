#!/bin/bash
# Runs fan_out_experiment on a new local pool, once for each VARIANT_FLAGS. Needs root.
#
#   run_local.sh RECEIVER_COUNT POOL_FLAGS COMMON_FLAGS VARIANT_FLAGS...
#   run_local.sh 64 '--link-mbit 200 --loss-percent 1' '--link-mbit 200 --size-mib 64' \
#       '--repair server' '--repair siblings' '--repair parity'
set -euo pipefail

receiver_count=$1
read -ra pool_flags <<<"$2"
common_flags=$3
shift 3
PATH=$(realpath "$(dirname "$0")/../../build/bin"):$PATH
FLOCKFORK_POOL=$(mktemp -d)
export FLOCKFORK_POOL
trap 'flockfork local down >/dev/null; rmdir "$FLOCKFORK_POOL"' EXIT

flockfork local up --network-only --hosts $((receiver_count + 1)) "${pool_flags[@]}" >/dev/null
addresses=$(flockfork local status | awk '$1 ~ /^host[0-9]/ { print $2 }' | paste -sd,)
for variant_flags in "$@"; do
  printf '%-60s' "$variant_flags"
  read -ra flags <<<"$common_flags $variant_flags"
  for index in $(seq 0 "$receiver_count"); do
    flockfork local exec "host$index" -- timeout 60 fan_out_experiment --addresses "$addresses" \
      --host-index "$index" "${flags[@]}" &
  done
  wait
done
