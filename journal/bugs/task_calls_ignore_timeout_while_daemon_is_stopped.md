# Task transfers ignored their timeout

Found by a tester (a model), area `clients`: `task_calls_ignore_timeout_while_daemon_is_stopped`.

**Symptom.** With a stopped daemon, calls with `timeout_ms=100` blocked until it continued.

**Cause.** Transfers within a credit or a batch had no deadline.

**Fix.** A transfer fails after its deadline once it has made no progress for 2 s. A partial input is dropped with its session. A partial
output stays in the handle, and the next call continues it.

**Test.** `test_transfers_time_out_while_the_daemon_is_stopped` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
