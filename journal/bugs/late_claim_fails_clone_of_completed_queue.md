# A late claim on a completed queue failed its clone

Found by a tester (a model), area `history`: `late_claim_fails_clone_of_completed_queue`.

**Symptom.** A clone whose first claim followed the close of a complete queue was killed as failed.

**Cause.** The daemon had forgotten the queue, and answered as for an abandoned one.

**Fix.** It remembers complete queues until their clones have ended. A first version answered at once, so a fork could end as succeeded
before its cancelled task was recorded; `test_job_with_a_cancelled_task_fails` caught that.

**Test.** `test_forks_of_a_standalone_queue[late_claim]` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
