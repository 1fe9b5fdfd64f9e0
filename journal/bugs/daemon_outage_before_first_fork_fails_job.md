# A daemon's outage before the first fork failed a job

Found by a tester (a model), area `core`. Scripts: `daemon_outage_before_first_fork_fails_job`, `daemon_restart_fails_job_that_waits_for_etcd`.

**Symptom.** An attached job exited with status 1 if its daemon stayed down for 15 s while the program loaded its index. A new job that waited for etcd's
quorum exited at once when its daemon restarted. The manual says that a job waits for its daemon.

**Cause.** `QueueController` gave the first fork a [fixed 15 s](daemon_restart_at_fork_point_fails_job.md), so as not to hide a host without a daemon.
But a job on such a host fails anyway, after 30 s (seen). `StoreOutageRetry` repeated only errors that name etcd.

**Fix.** One deadline applies before and after the first fork. The check of the clone hosts, once it has waited for etcd, also waits 15 s for its daemon.

**Not changed.** A job that waits for a loading resident parent still gives up after 15 s, since it cannot tell its own daemon's outage from the loss of the parent's host.

**Tests.** `test_job_that_waits_for_etcd_survives_a_restart_of_its_daemon` fails on the old code (seen).
`JobWithoutAForkWaitsForItsDaemonUpToTheQueueTimeout` replaces a test that asserted the fixed 15 s, and so the opposite.
