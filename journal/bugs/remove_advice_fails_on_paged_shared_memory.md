# MADV_REMOVE failed on a clone's large shared memory

Found by a model that read the documents: `remove_advice_fails_on_paged_shared_memory.sh`.

**Symptom.** `EPERM`.

**Cause.** The memfd is sealed, because a hole in it is an unfetched page; see `journal/shared-memory.md`.

**Fix.** The `madvise` of `libflockfork` zeroes the pages, as `ff_discard_memory` did. That frees no memory, and a
`fork(2)` child fetches the pages first. A call that bypasses the library, or one on a read-only mapping, still fails.

**Test.** `tests/state/paged_shared_memory.c`. It failed on the old code.
