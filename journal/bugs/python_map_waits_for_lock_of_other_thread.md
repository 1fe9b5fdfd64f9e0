# An item waited forever for another thread of the parent

Found by a tester (a model), area `documented`: `python_map_waits_for_lock_of_other_thread`.

**Symptom.** `map` never returned if an item took a `threading.Lock` that another thread held during the call.

**Cause.** Only the calling thread exists in a clone.

**Fix.** If the parent has other Python threads, each clone samples its threads every 2 s. If all wait on private futexes without a timeout,
none has run since the last sample, and no alarm or child can send a signal, then nothing can wake them. The item then raises `EDEADLK`; a
wait in native code aborts the clone. Releasing the lock instead was rejected, because the data that it guards can be half updated.
Replacing the methods of held locks would miss queues, futures and stored methods. The cost is one sleeping thread and the handler of
`SIGRTMAX` in such clones. A native wait that holds the GIL stops the detector too.

**Test.** `test_wait_for_an_absent_thread_fails` in `tests/pool/test_python_map_parents.py`. It timed out on the old code.

**Review.** `python_map_takes_wait_for_signal_as_deadlock` (area `review_jobs`): the detector now pauses while an item has its own signal handler.
