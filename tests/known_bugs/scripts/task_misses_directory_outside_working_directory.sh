#!/bin/bash
# Defect: a task that tests for a directory that is neither an argument nor below the working directory skips it with status 0 if its host lacks it.
# Expected: the output of a plain run on the submitting host, or a failure. The control shares the directory.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
mkdir -p index/decoys && cp ref.fa index/decoys/shard0.fa
if [ "${CONTROL:-0}" != 1 ]; then
  # Restarts the clone host's daemon with its own empty directory `index`, as on a machine with a local disk.
  daemon_pid=$(flockfork local status | awk '$1 == "host1" { print $3 }')
  mapfile -d '' daemon_command <"/proc/$daemon_pid/cmdline"
  flockfork local fault host1 kill >/dev/null || exit 2
  flockfork local exec host1 -- unshare -m sh -c 'mount -t tmpfs none index && exec "$@"' sh "${daemon_command[@]}" &>host1.log &
  disown
  sleep 5
  timeout 240 sh -c 'until [ "$(flockfork hosts | grep -c ready)" = 2 ]; do sleep 0.2; done' || exit 2
fi
mkdir job && mv a_1.fq job && cd job || exit 2
script='import os, sys
reads = open(sys.argv[1]).read().split()[1::4]
shards = [open("../index/decoys/shard0.fa").read()] if os.path.isdir("../index/decoys") else []
for bases in reads: print(any(bases[:20] in shard for shard in shards))'
timeout 240 flockfork map --host host0 --clones 1 --input a_1.fq --output out.txt -- python3 -c "$script" '{}'
map_status=$?
[ $map_status = 1 ] && [ "${CONTROL:-0}" != 1 ] && exit 0
[ $map_status = 0 ] || exit 2
check_equal "reads with a match" "$(python3 -c "$script" a_1.fq | grep -c True)" "$(grep -c True out.txt)"
exit "$exit_status"
