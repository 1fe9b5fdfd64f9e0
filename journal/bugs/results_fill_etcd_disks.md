# Results filled the disks of etcd's members

**Found by.** A tester (a model), area `administration`. Scripts: `results_fill_etcd_disks.sh`.

**Symptom.** All members failed with `ENOSPC`, and `remove` needs etcd.

**Cause.** The default reserve of 256 MiB is less than the growth of etcd's log.

**Fix.** On a member's host, `min_free_disk_mib` defaults to 4 GiB, or half of a smaller disk. An
explicit value is kept.

**Test.** `DaemonConfigTest.HostOfAnEtcdMemberLeavesMoreOfItsDiskFreeByDefault`. It was not run on the
old code; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
