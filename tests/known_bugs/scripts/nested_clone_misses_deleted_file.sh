#!/bin/bash
# Defect: a clone writes in a served directory, forks, and then deletes a file there. Its own clone finds the file absent, and commits.
# Expected: the names of the nested fork's instant, or a failed attempt, as without the first write (the control).
# Symptom: expected True, actual False
. "$(dirname "$0")/../setup.sh" --hosts 3 --set files.serve_all_mounts=true
cat >parent.py <<'PYTHON'
import flockfork, os
from pathlib import Path

def test_in_nested_clone():
    if os.environ.get("CONTROL") != "1":
        Path("data/output").touch()
    with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
        if not cluster.is_clone:
            os.unlink("data/input")
        cluster.wait_barrier()
        if cluster.is_clone:
            cluster.commit_result(str(os.path.exists("data/input")).encode())
        else:
            return cluster.read_result(1) if cluster.join_clones() else cluster.get_member(1).failure_reason.encode()

with flockfork.fork(1, timeout=120) as outer_cluster:
    if outer_cluster.is_clone:
        outer_cluster.commit_result(test_in_nested_clone())
print(outer_cluster.read_result(1).decode())
PYTHON
mkdir data && printf first >data/input || exit 2
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "data/input exists" True "$actual"
exit "$exit_status"
