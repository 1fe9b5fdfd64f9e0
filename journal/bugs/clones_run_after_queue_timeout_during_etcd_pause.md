# Tasks ran after the queue timeout's error

Found by a tester (a model), area `core`, in a recorded history. It came from the fix of [queue_timeout_is_late_without_etcd_quorum](queue_timeout_is_late_without_etcd_quorum.md).

**Symptom.** One etcd member paused for 2.5 s while an elastic fork was restoring. Its parent got `-EAGAIN`, and the clones then ran the tasks.

**Cause.** One failed read of etcd after the deadline counted as the timeout, although the fork had its hosts, and that verdict ended nothing.

**Fix.** For a fork that has not had to wait for hosts, reads must fail for 5 s. A timeout that etcd has not confirmed ends the queue, so no task starts.

**Cost.** Without etcd, the error of such a fork comes 5 s later.

**Remaining.** A fork that was queued first still gets the error after one failed read. The clones of either kind can still start, and get no task.

**Tests.** `test_pause_of_one_etcd_member_does_not_time_out_a_restoring_fork` and `test_no_task_runs_after_a_queue_timeout_without_etcd` were seen to fail on the old code.

**Regression, kept** (`queue_timeout_ends_queue_of_other_fork`, found by a tester (a model), area `rstore`; an expected failure). Another fork that waits for the same standalone queue ends with it.
Tasks that run after the error were worse.
