#!/bin/bash
# Defect: `drain` of a parent's host returns before the parent has read its results, so the stop of the daemon fails those reads.
# Expected: it waits. In the control, the parent has read them and closed its handle, and `drain` returns.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"result")
if os.environ.get("CONTROL"):
    cluster.read_result(1)
    cluster.close()
print(subprocess.run("timeout 15 flockfork drain host0".split(), stdout=subprocess.DEVNULL).returncode)
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
expected=124
[ -z "$CONTROL" ] || expected=0
check_equal "exit status of drain" "$expected" "$actual"
exit "$exit_status"
