# Tasks ran after the queue timeout's error

Found by a tester (a model), area `core`, in a recorded history. It came from the fix of [queue_timeout_is_late_without_etcd_quorum](queue_timeout_is_late_without_etcd_quorum.md).

**Symptom.** One etcd member paused for 2.5 s while an elastic fork was restoring. Its parent got `-EAGAIN`, and the clones then ran the tasks.

**Cause.** One failed read of etcd after the deadline counted as the timeout, although the fork had its hosts, and that verdict ended nothing.

**First attempt.** Reads had to fail for 5 s, and a timeout that etcd had not confirmed ended the whole queue. Clones could still start after the
error, and another fork that waited for the same queue failed with it (`queue_timeout_ends_queue_of_other_fork`).

**Fix.** The queue no longer infers a timeout from a clock. Only the parent's daemon commits a fork, and it gives up at the deadline without
etcd. If a read fails, the queue asks that daemon with `ReadLaunchFailure`, which answers only once no commit is possible. A launch that
reaches its commit after the deadline first reads etcd, so that it sends no write whose outcome would stay unknown. The test then showed that the search
for a spare host blocked the launch in etcd for all of `timeout_ms`, so those reads get 5 s after the deadline too.

**Cost.** If etcd fails while the commit is in flight, there is no `-EAGAIN`: the call waits, and gives `-EHOSTDOWN` after 30 s like any
isolated host.

**Tests.** `test_no_clone_starts_after_a_queue_timeout_without_etcd`, whose guest now marks the clone's start instead of its first task,
`test_queue_timeout_without_etcd_leaves_the_queue_to_another_fork` and `test_pause_of_one_etcd_member_does_not_time_out_a_restoring_fork`.
