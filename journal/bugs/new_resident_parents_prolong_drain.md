# New resident parents delayed `drain` without bound

**Found by** a developer (a model).

**Symptom.** `flockfork serve` started on a draining host, and `drain` waited for its jobs. A series of such parents kept it from returning.

**Cause.** A resident parent's forks ignore the drain, and nothing checked the drain when a parent started.

**Fix.** A draining host refuses a new resident parent before its program starts. One that reconnects after a restart of the daemon is accepted.

**Cost.** One read of etcd for each `serve`.

**Test.** `test_draining_host_refuses_a_new_resident_parent`. Seen to fail on the old code.
