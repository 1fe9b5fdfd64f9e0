#!/bin/bash
# Defect: if a clone has inherited an acquired multiprocessing lock, such as that of a terminated Pool, the clones of
# its flockfork.map get SIGSEGV in sem_post.
# Expected: map returns its values. In the control, the parent has no Pool.
# Symptom: CloneFailedError: .* clone 1 failed
. "$(dirname "$0")/../setup.sh" --hosts 3
values=$(timeout 240 flockfork run -- python3 -c 'import multiprocessing, os, flockfork
if not os.environ.get("CONTROL"):
    with multiprocessing.Pool(1) as pool:
        pool.map(abs, [1])
with flockfork.fork(1, max_attempts=1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(bytes(flockfork.map(abs, [-1, -2], clone_count=1, max_attempts=1)))
print(list(cluster.read_result(1)))')
check_equal "values" "[1, 2]" "$values"
exit "$exit_status"
