#!/bin/bash
# Defect: a log in a served directory is deleted after the fork. A clone creates __pycache__ there and lists the directory,
#   as two imports do. overlayfs then looks up each name, so the attempt fails although nothing uses the log.
# Expected: the listing succeeds.
# Symptom: old\.log, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
mkdir tools && echo old >tools/old.log || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone and os.environ.get("CONTROL") != "1":
        os.unlink("tools/old.log")
    cluster.wait_barrier()
    if cluster.is_clone:
        os.mkdir("tools/__pycache__")
        os.listdir("tools")
    else:
        print("succeeded" if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "the clone" succeeded "$actual"
exit "$exit_status"
