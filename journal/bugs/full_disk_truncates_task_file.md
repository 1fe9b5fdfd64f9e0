# A full disk truncated a task's file unnoticed

Found by testers (models) of files and of the stated limits: `cache_eviction_hides_full_disk`, `full_xfs_disk_truncates_task_file` and
`transient_full_disk_truncates_task_output`.

**Symptom.** A program ignored `ENOSPC`, and its job succeeded with a truncated file.

**Cause.** The daemon looked for less than 1 MiB of free space, and only at commits, exits and deletions. XFS refuses writes with 4 MiB
free, the daemon's eviction of blocks freed space, and so did other programs.

**Fix.** While a host has a process with a view, it samples the disk every 10 ms, and also before an eviction. The margin is 64 MiB, or a
sixteenth of a small disk.

**Test.** `test_task_fails_although_its_disk_has_room_again`.

**Cost.** An attempt that has written now fails if its disk is ever that full, even if none of its writes failed.

Samples miss [a brief fill and a user's quota](brief_full_disk_truncates_task_file.md).
