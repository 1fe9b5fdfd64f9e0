#!/bin/bash
# Defect: `drain` says "is drained" and names no parent while `serve --detach` on that host stores its image. `serve` then succeeds,
#   and only the drained host serves the new parent's files. After the shutdown of that host, the parent's jobs fail.
# Expected: `drain` names the parent, or `serve` fails. CONTROL=1 starts the drain after `serve`.
# Symptom: drain names the parent: expected yes, actual no
# Race: the drain must start during the upload.
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory local --set files.origin_timeout_seconds=3 --set job_retry_timeout_seconds=3 || exit 2
. "$helper_directory/hosts.sh" || exit 2

mkdir job && printf '>read\nA\n' >job/reads.fa
echo "import os, sys; index = os.urandom(20 << 20); open(sys.argv[1]).read(); print(open('$local_directory/build').read())" >job/program.py
run_on_host host0 sh -c 'echo GRCh38 >build' && sleep 1 || exit 2
flockfork local link all --link-mbit 50 || exit 2
timeout 60 flockfork local exec host0 -- env --chdir=job flockfork serve genome --host host0 --detach -- /usr/bin/python3 program.py {} &
serve_pid=$!
is_storing() { [ -n "$(find "$FLOCKFORK_POOL"/host*/data/temporary -type f -size +100k)" ]; }
wait_until 20 is_storing || fail_setup "no image is being stored"
! is_control || tail --pid=$serve_pid -f /dev/null

timeout 60 flockfork drain host0 &>drain.log || fail_setup "drain: $(cat drain.log)"
cat drain.log
wait $serve_pid || { echo "serve is refused"; exit 0; }
check_equal "drain names the parent" yes "$(grep -q genome drain.log && echo yes || echo no)"
flockfork local link all --link-mbit 0 && flockfork local fault host0 kill || exit 2
timeout 60 flockfork map --host host1 --parent genome --clones 1 --input job/reads.fa --output job/out.txt
echo "status of a job after the shutdown: $?"
exit "$exit_status"
