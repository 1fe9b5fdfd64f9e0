# Results used up a Btrfs quota

Found by a tester (a model), area `operator`.

**Symptom.** With a quota on the subvolume of `data_directory`, results left 10 to 14 MiB of a `min_free_disk_mib` of 100. Smaller ones then made two etcd members on the same subvolumes exit with `EDQUOT`.

**Cause.** The free space came from `statvfs`, which shows the project quotas of XFS and ext4, but no limit of Btrfs.

**Fix.** On Btrfs the daemon also reads the subvolume's limits and usage from sysfs. It does not read the limits of higher quota groups. Deleted files count until Btrfs commits, by default for up to 30 s.

**Test.** `test_result_leaves_min_free_disk_mib_of_a_btrfs_quota_free`.
