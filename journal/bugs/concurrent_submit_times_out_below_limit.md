# A submission without a wait timed out beside another submitter

Found by a tester (a model), area `clients`.

**Symptom.** With two threads and `timeout_ms` 0, over half of 4,000 submissions gave `-ETIMEDOUT`, far below the queue's limits. No task is lost or duplicated.

**Cause.** The threads of a process share one connection, and the caller's timeout covered the wait for its mutex.

**Fix.** A submission waits up to 2 s longer for that mutex, as for a slow daemon, unless its owner waits for room. To tell the two apart, the owner first asks for credit without blocking.
An unlimited wait would break the timeout beside a stopped daemon.

**Cost.** One more round trip to the daemon for each wait at a full queue.

**Test.** `tests/state/threads/concurrent_submitters.c`, which failed on the old code.
