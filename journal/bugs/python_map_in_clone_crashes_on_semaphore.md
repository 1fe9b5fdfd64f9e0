# Python's `map` in a clone crashed on an acquired `multiprocessing` lock

Found by a tester (a model).

**Symptom.** A parent had terminated a `Pool`, whose queue keeps its lock. The `map` of its clone lost each clone to `SIGSEGV` in `sem_post`.

**Cause.** Each clone of `map` released all inherited locks. The capture leaves only mappings named `/dev/shm/sem.*` writable, and a clone's have no name.

**Fix.** Only tqdm's lock is released, because every other is refused anyway. Its page is made writable first.

**Test.** `test_map_in_a_clone_with_acquired_multiprocessing_locks`, which failed on the old code.
