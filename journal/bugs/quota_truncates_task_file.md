# A Btrfs quota truncated a task's file unnoticed

Found by a tester (a model) of the operator's tools.

**Symptom.** A task ignored `EDQUOT`, and its job succeeded with 41.7 of 58.7 MB.

**Cause.** `statvfs` shows no quota of a subvolume.

**Fix.** On Btrfs, each check of an attempt that has written also allocates 8 MiB in an unnamed file. A second tester then freed the quota before the task's exit, with `flockfork remove`, so the timed samples now do the same every 100 ms.

**Test.** `test_task_that_ignores_the_quota_of_a_subvolume_fails` and `test_task_fails_although_its_quota_has_room_again`.

A user's quota on ext4 or XFS is still not seen.
