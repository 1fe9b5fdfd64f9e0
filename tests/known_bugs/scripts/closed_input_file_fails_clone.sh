#!/bin/bash
# Defect: an append to a reopened file fails the attempt although the clone has closed the file.
# Expected: the clone succeeds. An append changes no byte that it has read.
# Symptom: mapped or open, changed after the fork
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os
file = open("input", "rb")
with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    contents = file.read() if cluster.is_clone else b""
    file.close()
    cluster.wait_barrier()
    if not cluster.is_clone and not os.environ.get("CONTROL"):
        with open("input", "a") as file:
            file.write("later")
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(contents)
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
printf first >input && sleep 0.2
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "result" "first" "$actual"
exit "$exit_status"
