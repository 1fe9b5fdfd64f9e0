# ff_discard_memory fetches large shared memory

Found by a tester (a model), area `memory`: `discard_fetches_pages.sh`.

**Symptom.** The bytes are right, and the call is slow.

**Cause.** The seal that keeps holes out of the paged file also forbids `MADV_REMOVE`, so the library writes zeros.

**First attempt.** Nothing was built. The pager would need a record of discards for each object, shared by all processes that
map it.

**Fix.** No record is needed: a page that is present in the file is never fetched or overwritten. The library asks the
daemon to install zeros for the missing pages, with a new operation of the guest protocol, and then writes zeros as
before. A `fork(2)` child of the clone still fetches, because a request does not identify its address space.

**Test.** `test_discard_fetches_no_shared_memory`. It failed on the old code.
