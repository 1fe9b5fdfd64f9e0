#!/bin/bash
# Defect: a job exits with status 0, but its fork is listed as failed, if its daemon restarts after the last task.
# Expected: the listing agrees with the exit status of map. The control has no restart.
. "$(dirname "$0")/../setup.sh" --hosts 3
printf '>read\nACGT\n' >reads.fa
timeout 240 flockfork map --host host0 --clones 1 --input reads.fa --output out.fa --report report.json -- \
  sh -c 'cat "$0"; touch waiting; while [ -e waiting ]; do sleep 0.1; done' '{}' &
timeout 240 sh -c 'until [ -e waiting ]; do sleep 0.1; done' || exit 2
if [ -z "$CONTROL" ]; then
  flockfork local fault host0 kill-daemon >/dev/null && flockfork local fault host0 restart >/dev/null || exit 2
fi
rm waiting
wait $! || exit 2
timeout 240 flockfork wait "$(python3 -c 'import json; print(json.load(open("report.json"))["fork_id"])')"
wait_status=$?
[ $wait_status -le 1 ] || exit 2
check_equal "status of wait" 0 $wait_status
exit "$exit_status"
