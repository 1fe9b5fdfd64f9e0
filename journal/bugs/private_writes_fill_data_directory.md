# One user's private writes failed other users' clones

Found by a tester (a model), area `limits`.

**Symptom.** A clone wrote a scratch file on a served path until the disk of `data_directory` was full. Another user's clone, which had written 5 bytes, failed.

**Cause.** Nothing limited private writes, and a full disk fails every attempt that has written, because the daemon cannot tell whose write got `ENOSPC`.

**Fix.** While a host has processes of several parents, `DiskGuard` samples the free space every 10 ms. Shortly before the disk would count as full, it measures
each process's layers and unlinked open files, and kills the largest process of the largest user. A lone parent keeps the whole disk, as before.

| Option | Outcome |
|---|---|
| A project quota for each layer | Rejected: it needs XFS or ext4 with a mount option that the operator must set |
| A loop device for each process | Rejected: a `mkfs` for every task, and a sparse image still overfills the disk |
| Excuse attempts whose files have not changed while the disk was full | Rejected: a failed `creat` leaves no trace, and a busy clone would still fail |
| Kill the largest writer | Chosen |

**The first build still failed.** The killed clone's archive stopped at `min_free_disk_mib`, but `archive_write_free` then padded the incomplete entry with zeros
until the disk was full. That happened after any clone whose files exceeded the free space. All of the archive's writes now pass the check.

**The fix caused a bug,** which a tester (a model) found. It took one sample's loss of space for a rate, so a single `fallocate` of a ninth of the free space, by any process, killed a clone
on a nearly empty disk. The rate is now the lower of two samples, and its share of the threshold is bounded. `test_large_allocation_on_a_disk_with_room_kills_no_clone` failed before that.

**Cost.** Beside another parent's clones, a writer fails 64 MiB earlier than before, and a fast one up to 320 MiB.

**Open.** This samples. A single large `fallocate`, a disk without free inodes, or a stall of the daemon's thread can still fill the disk first. The other attempts then
restart, as before. `allocation_fails_clone_of_other_user.sh` shows the first two on ext4, as an expected failure; on the local pool's tmpfs, an allocation is no faster than a write.
Only a limit in the kernel precedes a `fallocate`, and the options above have none. [The count of failed calls](brief_full_disk_truncates_task_file.md) cannot excuse the other attempts, since it misses a short write.

**Test.** `test_writer_that_fills_the_disk_fails_no_other_clone`, with a named and an unlinked file. Both failed on the old code.

**Fixes that are left, and were not tried.** The daemon could excuse an attempt that has no failed call and has made no `write` while the disk was full, which a third perf event would count. That passes the script, but a clone that
writes meanwhile still gets `ENOSPC`. No fix by sampling prevents that. Another design does: a project quota of blocks and inodes, or a preallocated volume, for each user, which divides the disk that a lone parent now has to itself.
