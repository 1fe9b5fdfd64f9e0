#!/usr/bin/env bash
# Runs a detached parent's job on one host of a local pool: cold, after crashes of every daemon, and
# after reboots. Prints what the host fetches, and its times for the verification and the load.
#
# Usage, as root with flockfork in PATH: reload_benchmark.sh IMAGE_MIB
set -euo pipefail

readonly PROGRAM="
import os, sys, zlib
table = [os.urandom(64 << 20) for _ in range($1 // 64)]
checksums = list(map(zlib.crc32, table))
open(sys.argv[1]).read()
assert list(map(zlib.crc32, table)) == checksums"

FLOCKFORK_POOL=$(mktemp --directory /var/tmp/flockfork-XXXXXX)
export FLOCKFORK_POOL FLOCKFORK_ASSUME_INDEPENDENT=1
trap 'flockfork local down; rm -rf "$FLOCKFORK_POOL"' EXIT
cd "$FLOCKFORK_POOL"
printf '@read\nACGT\n+\nIIII\n' >reads.fastq
flockfork local up --hosts 2 --set standby=false --set "cache.limit_mib=$(($1 * 2))"
flockfork serve index --detach -- /usr/bin/python3 -c "$PROGRAM" {}

run_job() {
  TIMEFORMAT="$1: job_seconds=%R"
  time flockfork map --parent index --clones 1 --clone-hosts host1 --allow-split-dependence \
    --input reads.fastq --output -
  flockfork metrics --host host1 | grep -E '^flockfork_(transport_received|paging_(recovered|disk_read))_pages'
  grep -Eo '(verified an earlier|loaded an image).*' host1/log | tail --lines=1 || true
}

run_job cold
for _ in 1 2 3; do
  flockfork local fault all kill-daemon
  flockfork local fault all restart
  run_job crash
done
for _ in 1 2 3; do
  flockfork local fault all reboot
  dd if="$(echo host1/data/image-cache/*)" of=/dev/null bs=16M iflag=direct 2>&1 | tail --lines=1
  run_job reboot
done
