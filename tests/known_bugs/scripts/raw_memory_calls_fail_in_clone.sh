#!/bin/bash
# Defect: the C library's shmdt and madvise(MADV_FREE) give EINVAL for inherited memory.
# Expected: both return 0, as in the parent. The control calls them there.
# Symptom: expected 0 0, actual -1 -1
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import ctypes, flockfork, mmap, os
IPC_PRIVATE = IPC_RMID = 0
library = ctypes.CDLL("libc.so.6")
library.shmat.restype = ctypes.c_void_p
segment_id = library.shmget(IPC_PRIVATE, 4096, 0o600)
segment = ctypes.c_void_p(library.shmat(segment_id, None, 0))
assert library.shmctl(segment_id, IPC_RMID, None) == 0
memory = mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE)
memory.write(b"x" * len(memory))
address = ctypes.byref(ctypes.c_char.from_buffer(memory))
def release_memory():
    return b"%d %d" % (library.shmdt(segment), library.madvise(address, len(memory), mmap.MADV_FREE))
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(release_memory())
print((release_memory() if os.environ.get("CONTROL") else cluster.read_result(1)).decode())
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "results of shmdt and madvise" "0 0" "$actual"
exit "$exit_status"
