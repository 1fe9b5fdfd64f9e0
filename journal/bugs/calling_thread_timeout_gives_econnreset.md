# A timeout with `FF_FORK_CALLING_THREAD` gave `-ECONNRESET`

**Found by** a tester (a model), area `review_cluster`.

**Symptom.** On a healthy pool, if the timeout expired during `fork(2)`.

**Cause.** The late child's agent took the daemon's error for a command, so the parent found no reply.

**Fix.** A broken exchange after the deadline is reported as `-ETIMEDOUT`.

**Test.** `test_timeout_during_the_fork_of_the_capture_child_is_reported_as_such`. Seen to fail on the old code.
