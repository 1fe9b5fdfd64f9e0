#!/bin/bash
# Defect: a clone fails if it opens a served file for appending after its parent has appended to it.
# Expected: the clone succeeds. It reads no byte of the file.
# Symptom: job.log, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
cat >parent.py <<'PYTHON'
import flockfork, os

def append_line(text):
    with open("job.log", "a") as file:
        print(text, file=file)

append_line("started")
with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone and not os.environ.get("CONTROL"):
        append_line("forked")
    cluster.wait_barrier()
    if cluster.is_clone:
        append_line("running")
    else:
        print("none" if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "failure reason" "none" "$actual"
exit "$exit_status"
