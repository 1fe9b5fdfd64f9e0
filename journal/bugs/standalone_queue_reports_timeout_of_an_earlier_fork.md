# A queue reported the timeout of an earlier fork

Found by a tester (a model), area `clients`: `standalone_queue_reports_timeout_of_an_earlier_fork`.

**Symptom.** Receives returned `-EAGAIN` while a second fork was queued.

**Cause.** The check returned at the first aborted fork.

**Fix.** It reads all forks, and the newest gives the error.

**Test.** `test_forks_of_a_standalone_queue[second_fork]` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
