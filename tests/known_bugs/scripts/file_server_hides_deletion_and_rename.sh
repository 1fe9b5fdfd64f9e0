#!/bin/bash
# Defect: on a served file server, a file is deleted after the fork, and a directory is deleted and replaced by an older one
#   that then gets a new entry. One clone finds the file absent, and another reads the other directory's file.
# Expected: each reads the bytes of the fork instant, or its attempt fails and names the change.
# Symptom: actual absent older
mirror_path=$(realpath "$(dirname "$0")/../../files/mirror_file_system.py")
. "$(dirname "$0")/../setup.sh" --hosts 3
mkdir -p server export/{optional,current,backup} || exit 2
echo present >export/optional/label && echo present >export/current/label && echo older >export/backup/label || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os
from pathlib import Path

with flockfork.fork(2, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone and os.environ.get("CONTROL") != "1":
        os.system("cd export; rm optional/label; rm -r current; mv backup current; touch current/log")
    cluster.wait_barrier()
    if cluster.is_clone:
        path = Path("server", "optional" if cluster.member_id == 1 else "current", "label")
        cluster.commit_result(path.read_bytes() if path.exists() else b"absent")
    else:
        cluster.join_clones()
        for clone_id in (1, 2):
            is_refused = "has changed" in (cluster.get_member(clone_id).failure_reason or "")
            print("present" if is_refused else cluster.read_result(clone_id).decode().strip())
PYTHON
sleep 0.1  # The mirror rounds its timestamps.
# shellcheck disable=SC2016  # The inner shell expands its arguments.
actual=$(timeout 240 unshare --mount sh -ec '/usr/bin/python3 "$0" export server
  trap "umount --lazy server" EXIT; flockfork run -- /usr/bin/python3 parent.py' "$mirror_path") || exit 2
check_equal "labels" "present present" "$(xargs <<<"$actual")"
exit "$exit_status"
