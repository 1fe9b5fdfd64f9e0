# Python's `map` was refused after a call of `scipy.fft`

Found by a tester (a model), in a review of the clone models.

**Symptom.** Every call failed with "a second thread started during the call; repeat the call".

**Cause.** The library's child handler restarts its thread pool, so the `fork(2)` child that the daemon captures had other threads.

**Fix.** That child runs one prepare handler at a time, until it has one thread. A handler that ends no thread is undone at once by its parent handler, because it can
hold the allocator's locks. The clones skip the others, and their child handlers start the pool again. A thread that remains still refuses the fork, now by its cause.

Copying those threads was rejected, because the clone's handlers would then run beside them.

**Test.** `tests/state/threads/restarted_pool.c`, which failed on the old code.
