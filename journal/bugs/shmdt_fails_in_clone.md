# shmdt failed in a clone

Found by a tester (a model), area `memory`: `shmdt_fails_in_clone.sh`.

**Symptom.** `EINVAL`.

**Cause.** An inherited segment is a mapping of a memfd.

**Fix.** The library exports an `shmdt` that unmaps it. A real segment would outlive a killed clone, and could not be
sealed against `MADV_REMOVE`. As with `madvise`, a program that finds the C library's function first still gets
`EINVAL`.

**Test.** `tests/state/shared_memory_bounds.c`. On the old code it failed at an earlier check.

**Review.** A tester (a model) of area `review_memory` saw it fail for a `SHM_RDONLY` attachment, which was private memory in a
clone. Up to 16 MiB it is now a memory file. `tests/state/read_only_segment.c` checks it; an equivalent program failed before.
`raw_memory_calls_fail_in_clone.sh` shows the calls that bypass the library. A seccomp filter cannot emulate them, and
the process's only listener belongs to `map`.
