# `map` could fork again after `remove`

Found by a tester (a model), area `operator`.

**Symptom.** If `remove` ended a job while the submitting host's daemon was down, the job forked again and exited 0 in 4 of 65 trials.

**Cause.** The check before a new fork accepted a missing record. The fork's watcher reports that too, and usually came first.

**Fix.** A missing record fails the job, as in Python's `map`.

**Test.** The `remove` case of `test_only_a_requested_kill_ends_a_job_across_a_restart`. It was not seen to fail on the old code, where the watcher mostly wins that race.
