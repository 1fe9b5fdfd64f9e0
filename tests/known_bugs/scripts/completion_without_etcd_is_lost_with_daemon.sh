#!/bin/bash
# Defect: a job exits with status 0, but its fork is listed as failed, if its last task finishes without etcd and its daemon ends before etcd returns.
# Expected: the listing agrees with the exit status of map. In the control, the daemon continues.
. "$(dirname "$0")/../setup.sh" --hosts 3
printf '>read\nACGT\n' >reads.fa
cat >task.py <<'PYTHON'
import os, sys, time
text = open(sys.argv[1]).read()
os.write(2, b"task has started\n")
time.sleep(5)
sys.stdout.write(text)
PYTHON
timeout 240 flockfork map --host host0 --clones 1 --allow-split-dependence --input reads.fa --output out.fa -- /usr/bin/python3 task.py '{}' &
until fork_id=$(flockfork forks | awk 'NR == 2 {print $1}') && flockfork logs "$fork_id" 1 2>&1 | grep -q 'task has started'; do
  [ $SECONDS -lt 240 ] || exit 2
  sleep 0.1
done
flockfork local fault store0,store1,store2 isolate >/dev/null && wait $! || exit 2
[ -n "$CONTROL" ] || flockfork local fault host0 kill-daemon >/dev/null || exit 2
flockfork local fault store0,store1,store2 heal >/dev/null || exit 2
[ -n "$CONTROL" ] || flockfork local fault host0 restart >/dev/null || exit 2
timeout 240 sh -c "until flockfork inspect $fork_id >/dev/null; do sleep 1; done" || exit 2
flockfork wait "$fork_id" --timeout 240
wait_status=$?
[ $wait_status -le 1 ] || exit 2
check_equal "status of wait" 0 $wait_status
exit "$exit_status"
