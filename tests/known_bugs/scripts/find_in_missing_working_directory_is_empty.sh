#!/bin/bash
# Defect: on a clone host that lacks the working directory, a task's `find .` finds nothing, and map exits 0. TRIGGER=glob lists ".." instead, which fails the job.
# Expected: the output of a plain run, or a failure. The control shares the working directory.
. "$(dirname "$0")/../setup.sh" --hosts 2
generate_lanes
mkdir -p job/sample
if [ "${CONTROL:-0}" != 1 ]; then
  # Restarts the clone host's daemon with its own empty directory `job`, as on a machine with a local disk.
  daemon_pid=$(flockfork local status | awk '$1 == "host1" { print $3 }')
  mapfile -d '' daemon_command <"/proc/$daemon_pid/cmdline"
  flockfork local fault host1 kill >/dev/null || exit 2
  flockfork local exec host1 -- unshare -m sh -c 'mount -t tmpfs none job && exec "$@"' sh "${daemon_command[@]}" &>host1.log &
  disown
  sleep 5
  timeout 240 sh -c 'until flockfork hosts | grep -q "^host1 *ready"; do sleep 0.2; done' || exit 2
fi
cat >count_filters.py <<'PYTHON'
import glob, os, subprocess, sys

with open(sys.argv[1]) as reads:
    if os.environ.get("TRIGGER") == "glob":
        filter_count = len(glob.glob("../*.bed"))
    else:
        filter_count = len(subprocess.getoutput("find . -name '*.bed' 2>/dev/null").split())
    for line in reads:
        print(filter_count)
PYTHON
directory=$PWD
cd job/sample && touch regions.bed ../regions.bed || exit 2
timeout 240 flockfork map --clones 1 --input "$directory/a_1.fq" --output out.txt -- python3 "$directory/count_filters.py" '{}'
map_status=$?
[ $map_status = 1 ] && [ "${CONTROL:-0}" != 1 ] && exit 0
[ $map_status = 0 ] || exit 2
check_equal "filter count" 1 "$(sort -u out.txt)"
exit "${exit_status:?}"
