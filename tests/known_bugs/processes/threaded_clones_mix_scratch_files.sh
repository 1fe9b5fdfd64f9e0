#!/bin/bash
# Defect: the parent has a second thread, so the clones of flockfork.fork keep the process ID. A scratch file that is named
# after it, and that another program than Python's open() writes, is shared, and clones commit each other's data.
# Expected: each result is the clone's own, as with fork(2) children.
# CONTROL=1 starts no second thread.
# Symptom: results: expected 1 2 3, actual (\d) \1 \1
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess, threading

if not os.environ.get("CONTROL"):
    threading.Thread(target=threading.Event().wait, daemon=True).start()
with flockfork.fork(3, timeout=60) as cluster:
    if cluster.is_clone:
        subprocess.run(f"printf {cluster.member_id} >scratch.{os.getpid()}", shell=True, check=True)
    cluster.wait_barrier(60)
    if cluster.is_clone:
        cluster.commit_result_file(open(f"scratch.{os.getpid()}", "rb"))
print(*(cluster.read_result(clone_id).decode() for clone_id in cluster.clone_ids))
PYTHON
actual=$(timeout 100 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "results" "1 2 3" "$actual"
exit "$exit_status"
