# A daemon that was cut off missed a restore

**Found by.** A tester (a model), area `followup_core`. Scripts: `isolated_daemon_misses_restore.sh`.

**Symptom.** A fork stayed `running` without any process.

**Cause.** `EtcdClient::CheckForRollback` compared only revisions, and the restored cluster had passed
the daemon's.

**Fix.** A restore gives the cluster a new ID, and the client compares it in every response. A rollback
of all disks without `store init` is still seen only by its revision.
[etcd-start-policy.md](../etcd-start-policy.md) has the options and costs.

**Test.** `test_daemon_notices_a_restore_whose_revision_has_passed_its_own`. It failed with 0.4.0's
programs.
