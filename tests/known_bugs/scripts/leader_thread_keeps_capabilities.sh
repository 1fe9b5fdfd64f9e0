#!/bin/bash
# Defect: after capset in the clone of a parent with one thread, the clone's leader thread keeps its capabilities.
# Expected: the process has none, as after fork(2). The control reads those of the calling thread.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >guest.py <<'PYTHON'
import ctypes, os, re, struct
import flockfork
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        assert ctypes.CDLL(None).capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0
        with open("/proc/thread-self/status" if os.getenv("CONTROL") else "/proc/self/status", "rb") as file:
            cluster.commit_result(re.search(rb"CapPrm:\s*(\w+)", file.read())[1])
print(int(cluster.read_result(1), 16))
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 guest.py) || exit 2
check_equal "permitted capabilities" 0 "$actual"
exit "$exit_status"
