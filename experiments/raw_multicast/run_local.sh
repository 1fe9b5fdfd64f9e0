#!/bin/bash
# Prints the Gbit/s that the slowest receiver of one raw multicast sender gets on a new, uncapped
# local pool. Needs root.
#
#   run_local.sh RECEIVER_COUNT MTU [POOL_FLAGS...]
set -euo pipefail

receiver_count=$1
mtu=$2
shift 2
group=239.1.2.3
PATH=$(realpath "$(dirname "$0")/../../build/bin"):$PATH
FLOCKFORK_POOL=$(mktemp -d)
export FLOCKFORK_POOL
trap 'flockfork local down >/dev/null; rmdir "$FLOCKFORK_POOL"' EXIT

flockfork local up --network-only --hosts $((receiver_count + 1)) --mtu "$mtu" "$@" >/dev/null
{
  for index in $(seq "$receiver_count"); do
    flockfork local exec "host$index" -- raw_multicast receive $group &
  done
  sleep 1 # The receivers join the group, and wait 3 s for a datagram.
  flockfork local exec host0 -- raw_multicast send $group $((mtu - 28))
  wait
} | sort -n | awk 'NR == 1 { print $1 }'
