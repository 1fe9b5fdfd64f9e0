# A join without a limit timed out

Found by a tester (a model), area `cluster`: `join_without_limit_times_out`.

**Symptom.** After a restart of the daemon, a 6 s loss of etcd's quorum gave `-ETIMEDOUT`.

**Cause.** The read that recognizes the parent had a fixed deadline.

**Fix.** Joins and reads of results repeat it within their own limit.

**Test.** `test_join_after_a_restart_waits_for_etcd` in `tests/pool/test_daemon_outage.py`. It failed on 0.4.0.
