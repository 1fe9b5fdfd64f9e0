# A restore of etcd deleted a result whose replicas were not yet marked

Found by a tester of the store (a model).

**Symptom.** The clone's host crashed between the ledger's write and the marking. After the restore, the host of an earlier
attempt reported that it had committed nothing, and both replicas were deleted.

**Cause.** That report rules out unmarked replicas, and a daemon's first write can reach the restored cluster before it notices
the restore.

**Fix.** The data directory records etcd's cluster ID. After a change of it, or after a rollback that the daemon has seen, the
daemon marks all of its replicas before its first audit. No report deletes a marked replica.

**Attempts.** Fencing each write by the cluster ID was rejected: etcd has no such comparison, and a read before each write leaves
a window.

**Cost.** After a restore, the files of interrupted commits are quarantined instead of deleted. A rollback without `store init` is
covered only if a holder's daemon has seen it.

**Test.** `test_restore_marks_the_replicas_whose_commit_it_may_have_lost`.
