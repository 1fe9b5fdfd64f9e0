#!/bin/bash
# Defect: after an append to an inherited file above 256 MiB, of which the clone reads only earlier bytes, all attempts fail.
# Expected: the clone commits the unchanged bytes.
# Symptom: page source lost: file pages
. "$(dirname "$0")/../setup.sh" --hosts 2 --set source_timeout_seconds=5
cat >parent.py <<'PYTHON'
import flockfork, os
descriptor = os.open("input", os.O_RDONLY)
with flockfork.fork(1, timeout=120) as cluster:
    if not cluster.is_clone and not os.environ.get("CONTROL"):
        with open("input", "a") as file:
            file.write("later")
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(os.pread(descriptor, 3, 30 << 20))
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
head -c 64M /dev/zero | tr '\0' x >input && truncate -s 300M input && sleep 0.2
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "result" "xxx" "$actual"
exit "$exit_status"
