# A raw guard region brought back the parent's bytes

Found by a model that reviewed the fix of `removed_guard_restores_old_bytes`: `raw_guard_removal_restores_old_bytes.sh`.

**Symptom.** After the C library's `madvise` had installed and removed a guard, a clone read the image instead of zeros.

**Cause.** The advice raises no userfaultfd event, and only the `madvise` of `libflockfork` adds one.

**Fix.** The clone's seccomp filter makes `MADV_GUARD_INSTALL` fail with `EINVAL`, as before Linux 6.13, unless the call
carries the library's tag. From that kernel on, every clone has the filter. The cost: the raw call also fails for new
memory and in programs that the clone starts. A request through io_uring, which only a clone without a mapped image can
make, still bypasses the filter.

**Test.** `tests/state/discarded_memory.c`. It failed on the old code.
