#!/bin/bash
# Defect: a parent that has called execve has no handle, but the handle counts as open until the process exits.
# Expected: `drain` does not wait for that parent to read its results. The control closes the handle before execve.
# Symptom: exit status of drain: expected 0, actual 124
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >parent.py <<'PYTHON'
import flockfork, os
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"result")
if os.environ.get("CONTROL"):
    cluster.close()
os.execv("/bin/sh", ["sh", "-c", "echo $$ >parent_pid; exec sleep 600"])
PYTHON
flockfork run -- /usr/bin/python3 parent.py &>parent.log &
timeout 240 sh -c 'until [ -s parent_pid ]; do sleep 0.1; done' || exit 2
timeout 15 flockfork drain host0 &>drain.log
drain_status=$?
cat drain.log
[ "$drain_status" = 0 ] || grep -q "has unread results" drain.log || exit 2
check_equal "exit status of drain" 0 "$drain_status"
exit "$exit_status"
