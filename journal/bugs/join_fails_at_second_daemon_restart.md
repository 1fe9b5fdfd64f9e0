# The wait for the daemon was counted for each call

Found by a tester (a model), area `cluster` and `clients`: `join_fails_at_second_daemon_restart`,
`python_join_waits_forever_without_daemon`.

**Symptom.** A join failed at once at a second restart 32 s after the first. Python's join, which makes calls of 250 ms, waited forever for
a dead daemon.

**Cause.** The 30 s started once in each call.

**Fix.** They start with each outage: a thread's failed attempts belong to one outage while they are under a second apart.

**Test.** `test_each_outage_has_its_own_timeout` and `test_outage_accumulates_over_calls_with_short_timeouts` in
`tests/pool/test_daemon_outage.py`. Both failed on 0.4.0.
