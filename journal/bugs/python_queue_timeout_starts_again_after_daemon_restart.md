# A daemon restart renewed `queue_timeout`

Found by a tester (a model), area `clients`: `python_queue_timeout_starts_again_after_daemon_restart`.

**Symptom.** With `queue_timeout=15` and a restart after 10 s, `map` raised after 25 s.

**Cause.** The repeated fork got the original timeout.

**Fix.** It gets the remainder, unless the job is known to have started.

**Test.** `test_restart_does_not_renew_the_queue_timeout` in `tests/pool/test_python_map_recovery.py`. It failed on 0.4.0.
