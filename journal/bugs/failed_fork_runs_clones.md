# A failed `ff_fork` had run its clones

Found by a tester (a model), area `cluster`: `failed_fork_runs_clones`.

**Symptom.** A parent with `FF_FORK_CALLING_THREAD` that was stopped past its timeout got `-ETIMEDOUT`, although the fork had committed.

**Cause.** After the timeout or death of the captured child, the parent returned without reading the daemon's replies.

**Fix.** It shuts the connection down, which prevents a later commit. If a reply has arrived by then, it asks the daemon for the outcome.

**Test.** `test_fork_that_commits_while_its_child_is_stopped_succeeds` in `tests/pool/test_elastic_jobs.py`. It failed on 0.4.0.
