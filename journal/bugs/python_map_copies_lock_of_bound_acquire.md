# A lock of which only `acquire` was kept was a private copy

Found by a tester (a model), area `review_clients`: `python_map_copies_lock_of_bound_acquire`.

**Symptom.** Each clone acquired a `multiprocessing` lock that the parent could still acquire too.

**Cause.** Clones found locks through the registry of `multiprocessing`, which refers weakly to the wrapper object.

**Fix.** The parent lists its mappings of named semaphores, and each clone makes them read-only, except tqdm's. This covers other libraries'
semaphores too.

**Test.** `test_stored_acquire_of_a_multiprocessing_lock_fails[dropped]` in `tests/pool/test_python_map_parents.py`. It failed on the old
code.
