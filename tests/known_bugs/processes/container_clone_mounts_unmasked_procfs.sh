#!/bin/bash
# Defect: a container masks a file of /proc, so the kernel lets none of its processes mount another
# procfs. Its clone can mount one, as a nested sandbox does, and reads the masked file there.
# Expected: the clone is confined at least as strictly as its parent, with the same masks
# (docs/containers.md).
. "$(dirname "$0")/../setup.sh" --hosts 2
chmod 755 "$work_directory"
touch mask
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess

def get_access():
    prefix = [] if os.environ.get("CONTROL") else ["unshare", "-Urpf", "--mount-proc"]
    text = subprocess.run([*prefix, "cat", "/proc/version"], capture_output=True).stdout
    return "visible" if text.startswith(b"Linux") else "hidden"

with flockfork.fork(1, timeout=30, max_attempts=1) as cluster:
    if cluster.is_clone:
        cluster.commit_result(get_access().encode())
print(get_access(), cluster.read_result(1).decode())
PYTHON
actual=$(timeout 60 setpriv --reuid=33 --regid=33 --clear-groups flockfork run -- \
  bwrap --unshare-all --ro-bind / / --dev /dev --proc /proc --ro-bind mask /proc/version \
  /usr/bin/python3 parent.py) || exit 2
[ "${actual% *}" = hidden ] || exit 2
check_equal "/proc/version in the clone" hidden "${actual#* }"
exit "$exit_status"
