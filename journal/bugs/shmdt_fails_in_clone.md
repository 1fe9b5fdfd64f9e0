# shmdt failed in a clone

Found by a tester (a model), area `memory`: `shmdt_fails_in_clone.sh`.

**Symptom.** `EINVAL`.

**Cause.** An inherited segment is a mapping of a memfd.

**Fix.** The library exports an `shmdt` that unmaps it. A real segment would outlive a killed clone, and could not be
sealed against `MADV_REMOVE`. As with `madvise`, a program that finds the C library's function first still gets
`EINVAL`.

**Test.** `tests/state/shared_memory_bounds.c`. On the old code it failed at an earlier check.
