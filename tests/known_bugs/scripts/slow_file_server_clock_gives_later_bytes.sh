#!/bin/bash
# Defect: the clock of a served file system's server lags 30 s. A file that is rewritten after the fork,
#   and then read by another process, counts as unchanged. The clone reads the later bytes.
# Expected: it reads the bytes of the fork instant, or its attempt fails and names the change.
# Symptom: expected old, actual new
mirror_path=$(realpath "$(dirname "$0")/../../files/mirror_file_system.py")
. "$(dirname "$0")/../setup.sh" --hosts 2
mkdir export server && echo old >export/ref.fa || exit 2
cat >parent.py <<'PYTHON'
import flockfork, time
from pathlib import Path

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone:
        Path("export/ref.fa").write_text("new\n")
        time.sleep(0.1)  # The access time differs from the change time.
        Path("export/ref.fa").read_text()
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(Path("server/ref.fa").read_bytes())
    elif cluster.join_clones():
        print(cluster.read_result(1).decode().strip())
    else:
        print(cluster.get_member(1).failure_reason)
PYTHON
lag_seconds=$([ "${CONTROL:-0}" = 1 ] && echo 0 || echo 30)
# shellcheck disable=SC2016  # The inner shell expands its arguments.
actual=$(timeout 240 unshare --mount sh -ec '/usr/bin/python3 "$0" export server "$1"
  flockfork run -- /usr/bin/python3 parent.py; umount --lazy server' "$mirror_path" "$lag_seconds") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "contents" old "$actual"
exit "$exit_status"
