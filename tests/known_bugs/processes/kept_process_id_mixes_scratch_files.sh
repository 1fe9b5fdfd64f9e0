#!/bin/bash
# Defect: importing NumPy starts OpenBLAS threads, so the clones of
# flockfork.fork keep the process ID. A scratch file that is named after it is shared, and clones commit
# each other's data.
# Expected: each result is the clone's own, as with fork(2) children.
# CONTROL=1 limits OpenBLAS to one thread.
. "$(dirname "$0")/../setup.sh" --hosts 4
[ "$(nproc)" -ge 2 ] || exit 2
cat >parent.py <<'PYTHON'
import flockfork, numpy, os

with flockfork.fork(3, timeout=60) as cluster:
    if cluster.is_clone:
        with open(f"scratch.{os.getpid()}", "w") as file:
            file.write(str(cluster.member_id))
    cluster.wait_barrier(60)
    if cluster.is_clone:
        cluster.commit_result_file(open(f"scratch.{os.getpid()}", "rb"))
print(*(cluster.read_result(clone_id).decode() for clone_id in cluster.clone_ids))
PYTHON
[ "$CONTROL" ] && export OPENBLAS_NUM_THREADS=1 || export OPENBLAS_NUM_THREADS=2
actual=$(timeout 100 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "results" "1 2 3" "$actual"
exit "$exit_status"
