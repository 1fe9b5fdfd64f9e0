# MADV_REMOVE failed on a clone's large shared memory

Found by a model that read the documents: `remove_advice_fails_on_paged_shared_memory.sh`.

**Symptom.** `EPERM`.

**Cause.** The memfd is sealed, because a hole in it is an unfetched page; see `journal/shared-memory.md`.

**Fix.** The `madvise` of `libflockfork` zeroes the pages, as `ff_discard_memory` did. That frees no memory, and a
`fork(2)` child fetches the pages first. A call that bypasses the library, or one on a read-only mapping, still fails.

**Test.** `tests/state/paged_shared_memory.c`. It failed on the old code.

**Review.** `remove_advice_allocates_sparse_shared_memory.sh` (area `review_paging`) showed that the zeroing allocated a whole
sparse object. Skipping absent pages would keep unfetched or swapped bytes. So a process may allocate 64 MiB in that way, and
then gets `EPERM` again. That remainder is open, and the expected failure shows it.
`tests/state/sparse_shared_removal.c` checks the limit, and failed with it lifted.

Two more designs were rejected by reading. Replacing the range with a new memfd would separate it from the `fork(2)` children that share it. Without the seal, the pager gets one event for
`MADV_REMOVE` and `MADV_DONTNEED`, and a child that has not seen that event would fill the hole with the image's old bytes.
