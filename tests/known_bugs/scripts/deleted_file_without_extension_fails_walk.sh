#!/bin/bash
# Defect: a served file whose name has no extension is deleted after the fork. It could have been a link to a directory, so
#   a walk looks it up, and the attempt fails although nothing uses the file.
# Expected: the walk succeeds, as for a name with an extension (the control).
# Symptom: core, or a directory above it, has changed
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
path=data/$([ "${CONTROL:-0}" = 1 ] && echo old.log || echo core)
mkdir data && echo old >"$path" || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os, sys

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone:
        os.unlink(sys.argv[1])
    cluster.wait_barrier()
    if cluster.is_clone:
        list(os.walk("data"))
    else:
        print("succeeded" if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py "$path") || exit 2
check_equal "the clone" succeeded "$actual"
exit "$exit_status"
