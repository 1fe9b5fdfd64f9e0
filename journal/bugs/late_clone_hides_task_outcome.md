# A fork could end without the outcome of its tasks

Found by a CI run, in which `test_job_with_a_cancelled_task_fails` failed once.

**Symptom.** `flockfork wait` did not name the cancelled task. By reading, a complete job could be listed as failed in the same way.

**Cause.** By reading: a clone that connects just after its queue has closed ends the fork at once. The fix of `failed_fork_becomes_succeeded` then
skipped the outcome, because the fork was final.

**Fix.** The outcome is recorded before that kill, and a queue's only fork always gets it.

**Test.** That test, which meets the race only rarely.
