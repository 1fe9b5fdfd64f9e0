#!/bin/bash
# Defect: open files are hashed up to 256 MiB in total, so an append to the second of two smaller files fails the clone.
# Expected: the clone reads the unchanged bytes.
# Symptom: page source lost: file pages
. "$(dirname "$0")/../setup.sh" --hosts 2 --set source_timeout_seconds=5 --set standby=false
cat >parent.py <<'PYTHON'
import flockfork, glob, os
files = [open(path, "rb") for path in sorted(glob.glob("input_*"))]
with flockfork.fork(1, timeout=120) as cluster:
    if not cluster.is_clone:
        with open(files[-1].name, os.environ["WRITE_MODE"]) as file:
            file.seek(20 << 20)
            file.write(b"later")
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(b"%d" % sum(map(len, iter(lambda: files[-1].read(1 << 20), b""))))
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
[ -n "${CONTROL:-}" ] || head -c 130M /dev/urandom >input_1
head -c 131M /dev/urandom >input_2 && sleep 0.2
actual=$(WRITE_MODE=ab timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "bytes that the clone read" "$((131 << 20))" "$actual"
exit "$exit_status"
