#!/bin/bash
# Defect: in a clone of an ordinary user, an inherited memfd belongs to root, so fchmod fails.
# Expected: it keeps its owner. The control creates it in the clone.
. "$(dirname "$0")/../setup.sh" --hosts 2
chmod 755 . || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os
descriptor = os.memfd_create("data")
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"%d" % os.fstat(os.memfd_create("data") if os.environ.get("CONTROL") else descriptor).st_uid)
print(cluster.read_result(1).decode())
PYTHON
actual=$(timeout 240 flockfork run -- setpriv --reuid 61001 --regid 61001 --clear-groups /usr/bin/python3 -c "$(<parent.py)") || exit 2
check_equal "owner of the memfd" 61001 "$actual"
exit "$exit_status"
