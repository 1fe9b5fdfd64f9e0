# A restore of etcd fails an attached job that forked after the backup

Found by a tester (a model), area `operator`.

**Symptom.** The job exits 1 with "does not exist or has been removed", and publishes nothing. The manual says that an attached job continues.

**Cause.** Before it forks again, `map` checks that its last fork was not killed or removed. A fork that the backup lacks looks removed.

**Open.** No fix was built. By reading, the absence of a tombstone is no proof: tombstones are trimmed, and a full etcd writes none, so a removed job could then publish. The daemon would have to record the time of the restore.

**Test.** `test_attached_job_whose_fork_is_not_in_the_backup_continues`, an expected failure.
