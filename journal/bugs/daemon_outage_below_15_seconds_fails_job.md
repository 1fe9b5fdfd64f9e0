# `map` took every end of its fork for a kill

**Found by** testers (models), with the scripts `daemon_outage_below_15_seconds_fails_job`,
`daemon_restarts_fail_job_with_stalled_reader` and `etcd_partition_of_all_job_hosts_fails_job`.

**How it showed.** The job failed with "the fork was killed" after an outage of its daemon or of its path to etcd,
although nobody had killed it.

**Cause.** The janitor and the task service set `is_killed` too, as the fence that ends the clones. The job survived
only if it had forked again before it saw that.

**Fix.** `ForkRecord.kill_cause` tells the three apart, and only a request fails the job. With `kResetIfAbandonedFlag`,
the queue reports an abandoned fork as `ECONNRESET`, so the job forks again. The janitor still ends the clones of a fork
whose hosts are all cut off from etcd; their running tasks are repeated.

**Test.** `test_job_forks_again_after_the_janitor_has_ended_its_fork` and
`test_only_a_requested_kill_ends_a_job_across_a_restart` in `tests/pool/test_map.py`.
