# ff_discard_memory fetches large shared memory

Found by a tester (a model), area `memory`: `discard_fetches_pages.sh`.

**Symptom.** The bytes are right, and the call is slow.

**Cause.** The seal that keeps holes out of the paged file also forbids `MADV_REMOVE`, so the library writes zeros.

**Attempt.** Nothing was built. The pager would need a record of discards for each object, shared by all processes that
map it.

**Test.** None.
