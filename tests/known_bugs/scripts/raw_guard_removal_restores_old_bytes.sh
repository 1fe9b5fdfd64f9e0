#!/bin/bash
# Defect: after MADV_GUARD_INSTALL and MADV_GUARD_REMOVE through the C library's madvise, a clone reads the parent's bytes.
# Expected: zeros, as in the parent. The control calls the madvise of libflockfork.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import ctypes, flockfork, mmap, os
MADV_GUARD_INSTALL, MADV_GUARD_REMOVE, OFFSET = 102, 103, 16 << 20
library = ctypes.CDLL(os.environ["PREFIX"] + "/lib/libflockfork.so" if os.environ.get("CONTROL") else "libc.so.6")
memory = mmap.mmap(-1, 2 * OFFSET, flags=mmap.MAP_PRIVATE)
memory.write(b"x" * len(memory))
address = ctypes.byref(ctypes.c_char.from_buffer(memory, OFFSET))
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        is_discarded = all(library.madvise(address, 4096, advice) == 0 for advice in (MADV_GUARD_INSTALL, MADV_GUARD_REMOVE))
        cluster.commit_result(b"%d" % (is_discarded and memory[OFFSET]))
print(cluster.read_result(1).decode())
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "byte of the discarded page" 0 "$actual"
exit "$exit_status"
