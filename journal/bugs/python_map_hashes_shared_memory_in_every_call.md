# `map` allocated untouched shared memory

Found by a tester (a model), area `review_clients`: `python_map_hashes_shared_memory_in_every_call`.

**Symptom.** 250 MiB of untouched shared memory became resident, and the call stopped other threads for 1.15 s.

**Cause.** The digest for a later fork read every page.

**Fix.** It skips pages of a file in memory that are not resident. A page that is in swap space at both comparisons is therefore not
compared.

**Test.** `test_untouched_shared_memory_stays_unallocated` in `tests/pool/test_python_map_parents.py`. It failed before the fix.
