# Items used private copies of locks, and waited for absent workers

Found by a tester (a model), by reading the documents.

**Symptom.** A stored `acquire` of a `multiprocessing` lock succeeded in every clone at once. An inherited executor or pool never answered.

**Cause.** The semaphore is a private copy, and only the calling thread exists in a clone.

**Fix.** The semaphore's page is read-only, like other shared memory. A thread executor starts new threads, and process executors and pools
raise. A lock of which the parent has kept only the bound method is not found, and stays private.

**Test.** `test_stored_acquire_of_a_multiprocessing_lock_fails` and `test_inherited_executors_and_pools_do_not_hang` in
`tests/pool/test_python_map_parents.py`. Both failed on 0.4.0.
