#!/bin/bash
# Defect: after the fork, the parent maps a served file on tmpfs, reads a page and then writes it.
#   That sets no timestamp, so the clone reads the later byte.
# Expected: it reads the byte of the fork instant, or its attempt fails and names the change.
# Symptom: byte: expected 1, actual 2
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, mmap, os
from pathlib import Path

Path("memory/table").write_text("1")
with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    cluster.wait_barrier()
    if not cluster.is_clone and os.environ.get("CONTROL") != "1":
        mmap.mmap(os.open("memory/table", os.O_RDWR), 0)[0] += 1
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(Path("memory/table").read_bytes())
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
mkdir memory || exit 2
actual=$(timeout 200 unshare --mount sh -ec 'mount -t tmpfs tmpfs memory; flockfork run -- /usr/bin/python3 parent.py') || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "byte" 1 "$actual"
exit "$exit_status"
