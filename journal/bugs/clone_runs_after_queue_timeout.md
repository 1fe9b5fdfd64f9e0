# A clone started after the queue timeout

**Found by.** A tester (a model), area `clients`. Scripts: `clone_runs_after_queue_timeout.sh`.

**Symptom.** With a paused host, `queue_timeout=0.5` waited 4.7 s and then ran the clone.

**Cause.** Only `timeout_ms` limited the wait for reservations.

**Fix.** The round ends at the queue timeout unless `min_clone_count` hosts have answered, but not before
2 s, so that a timeout of 0 still starts on an idle pool.

**Test.** `test_queue_timeout_ends_the_wait_for_a_host_that_does_not_answer`. It failed with 0.4.0's
programs.
