#!/bin/bash
# Defect: a served link to a directory, whose name has an extension, is deleted after the fork. A clone lists it as a
#   regular file, so glob skips it without a lookup, and the clone commits.
# Expected: the paths of the fork instant, or a failed attempt, as for a name without an extension (the control).
# Symptom: actual \[\]
. "$(dirname "$0")/../setup.sh" --hosts 2 --set files.serve_all_mounts=true
name=$([ "${CONTROL:-0}" = 1 ] && echo a || echo a.zarr)
mkdir samples run && touch run/reads.fq && ln -s ../run "samples/$name" || exit 2
cat >parent.py <<'PYTHON'
import flockfork, glob, os, sys

with flockfork.fork(1, timeout=120, max_attempts=1) as cluster:
    if not cluster.is_clone:
        os.unlink(sys.argv[1])
    cluster.wait_barrier()
    if cluster.is_clone:
        cluster.commit_result(str(glob.glob("samples/*/reads.fq")).encode())
    else:
        print(cluster.read_result(1).decode() if cluster.join_clones() else cluster.get_member(1).failure_reason)
PYTHON
actual=$(timeout 200 flockfork run -- /usr/bin/python3 parent.py "samples/$name") || exit 2
[[ $actual != *"has changed on the parent's host"* ]] || exit 0
check_equal "paths" "['samples/$name/reads.fq']" "$actual"
exit "$exit_status"
