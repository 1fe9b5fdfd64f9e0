# A daemon restart during the first fork failed Python's `map`

Found by a tester (a model), area `everyday`: `python_map_fails_if_daemon_restarts_during_first_fork`.

**Symptom.** `EPIPE`, although a job is promised to survive a restart of its daemon. It was a lead without a script.

**Cause.** The first fork was outside the loop that recovers. And `ff_fork` returned `-EPIPE` instead of the documented
`-ECONNRESET` if the daemon ended before the agent's first message.

**Fix.** It is inside, so the retained process forks again. If the daemon ends before that process exists, the call still fails, with
`ESTALE`, as it fails if no daemon runs.

**Test.** `test_job_survives_a_restart_of_the_daemon_during_its_first_fork` in `tests/pool/test_python_map_recovery.py`. It failed before
the fix.
