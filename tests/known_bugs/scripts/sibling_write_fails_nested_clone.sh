#!/bin/bash
# Defect: a clone forks and then creates its first file in a served directory. Its own clone fails
# at an unchanged file of that directory.
# Expected: the nested clone reads the file, as a clone of the first fork does.
# Symptom: data, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 3 --set files.serve_all_mounts=true
cat >parent.py <<'PYTHON'
import flockfork, os
from pathlib import Path

def read_in_nested_clone():
    with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
        if not cluster.is_clone and not os.environ.get("CONTROL"):
            Path("data/output").touch()
        cluster.wait_barrier()
        if cluster.is_clone:
            cluster.commit_result(Path("data/input").read_bytes())
        else:
            return cluster.read_result(1) if cluster.join_clones() else cluster.get_member(1).failure_reason.encode()

with flockfork.fork(1, timeout=120) as outer_cluster:
    if outer_cluster.is_clone:
        outer_cluster.commit_result(read_in_nested_clone())
print(outer_cluster.read_result(1).decode())
PYTHON
mkdir data && printf first >data/input
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "result" "first" "$actual"
exit "$exit_status"
