#!/bin/bash
# Defect: a clone moves a served directory, whose path has over 256 bytes, into another directory. overlayfs refuses so long
#   a redirect with EXDEV.
# Expected: the rename succeeds, as for a short path (the control).
# Symptom: actual .*Invalid cross-device link
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
path=$([ "${CONTROL:-0}" = 1 ] && echo a || printf '%0250d' 0)/data
mkdir -p "$path" || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os, sys

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if cluster.is_clone:
        try:
            os.rename(sys.argv[1], "moved")
            cluster.commit_result(b"none")
        except OSError as error:
            cluster.commit_result(error.strerror.encode())
print(cluster.read_result(1).decode())
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py "$path") || exit 2
check_equal "error" none "$actual"
exit "$exit_status"
