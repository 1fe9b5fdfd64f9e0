#!/bin/bash
# Defect: the queue timeout of `map --detach -- PROGRAM` starts before the program loads its index. After a load of 10 s, a job with a timeout of 8 s fails at once on a pool that is full for 3 s more.
# Expected: a queue timeout does not expire early. The control submits the same job without --detach.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set max_clone_count=1
printf '>r\nACGT\n' >reads.fa || exit 2
cat >occupy_host.py <<'PYTHON'
import flockfork, os, time
with flockfork.fork(1, timeout=60) as cluster:
    if cluster.is_clone:
        while not os.path.exists("is_loaded"):
            time.sleep(0.1)
        time.sleep(4)
PYTHON
cat >copy_reads.py <<'PYTHON'
import sys, time
time.sleep(10)  # Loads the index.
open("is_loaded", "w").close()
sys.stdout.write(open(sys.argv[1]).read())
PYTHON
timeout 100 flockfork run --clone-hosts host3 -- /usr/bin/python3 occupy_host.py &
job=(--clone-hosts host3 --clones 1 --queue-timeout-seconds 8 --input reads.fa --output out.fa -- /usr/bin/python3 copy_reads.py {})
if [ "${CONTROL:-0}" = 1 ]; then
  timeout 100 flockfork map "${job[@]}"
else
  job_id=$(flockfork map --detach "${job[@]}") || exit 2
  flockfork wait "$job_id" --timeout 60
fi
check_equal "status of the job" 0 $?
wait
exit "$exit_status"
