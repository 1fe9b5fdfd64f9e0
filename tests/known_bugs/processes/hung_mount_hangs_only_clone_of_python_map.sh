#!/bin/bash
# Defect: an item of Python's map opens a file on a mount that hangs on the host of the job's only clone. The job waits forever.
# Expected: one host's hung mount only delays the job. CONTROL=1 gives it a second clone.
# Symptom: status of the parent: expected 0, actual 124
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.py <<'PYTHON'
import ctypes, flockfork, os, subprocess

def run_item(index):
    if index == 0 and not os.path.exists("mount"):  # Only the first run has this mount, whose server never answers.
        os.mkdir("mount")
        libc, fd = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
        assert libc.unshare(0x20000) == 0
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        assert libc.mount(b"hung", b"mount", b"fuse", 0, b"fd=%d,rootmode=40000,user_id=0,group_id=0" % fd) == 0
        open("mount/table")

clone_count = 2 if os.environ.get("CONTROL") else 1
flockfork.map(run_item, [0, 1], clone_count, min_clone_count=clone_count)
PYTHON
timeout 25 flockfork run -- /usr/bin/python3 parent.py
check_equal "status of the parent" 0 $?
exit "$exit_status"
