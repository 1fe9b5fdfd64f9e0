#!/bin/bash
# Defect: a process outside the parent's tree has a served file mapped, and writes a dirty page again after the fork.
#   That sets no timestamp, so the clone reads the later byte.
# Expected: it reads the byte of the fork instant, or its attempt fails and names the change.
# Symptom: byte: expected 1, actual 2
# Race: a writeback between the two writes makes the second set the timestamps.
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
mkdir data && printf 0 >data/table && mkfifo requests replies || exit 2
cat >writer.py <<'PYTHON'
import mmap, os
mapping = mmap.mmap(os.open("data/table", os.O_RDWR), 0)
with open("requests", "rb", buffering=0) as requests, open("replies", "wb", buffering=0) as replies:
    while value := requests.read(1):
        mapping[:] = value
        replies.write(value)
PYTHON
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess
from pathlib import Path

def write_byte(value):
    subprocess.run(f"printf {value} >requests; head -c 1 replies >/dev/null", shell=True, check=True)

write_byte(1)
with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone and os.environ.get("CONTROL") != "1":
        write_byte(2)
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(Path("data/table").read_bytes())
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
exec 3<>requests 4<>replies
timeout 240 /usr/bin/python3 writer.py 3>&- 4>&- &
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py 3>&- 4>&-) || exit 2
exec 3>&- 4>&-
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "byte" 1 "$actual"
exit "$exit_status"
