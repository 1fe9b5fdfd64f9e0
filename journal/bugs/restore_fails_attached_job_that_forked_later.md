# A restore of etcd fails an attached job that forked after the backup

Found by a tester (a model), area `operator`.

**Symptom.** The job exits 1 with "does not exist or has been removed", and publishes nothing. The manual says that an attached job continues.

**Cause.** Before it forks again, `map` checks that its last fork was not killed or removed. A fork that the backup lacks looks removed.

**Fix.** The daemon that detects a restore records its time. For a missing fork that is older and has no tombstone, the daemons' error says that the backup can lack it, and `map` forks again.
The absence of a tombstone alone is no proof: tombstones are trimmed, and a full etcd writes none.

**Cost.** One key, and one more read for a fork that does not exist. A `kill` or `remove` after the backup is forgotten with everything else, if the job's host has not heard of it before the restore.

**Test.** `test_restore_ends_an_attached_job_only_if_its_fork_was_removed`.
