# A clone read another volume with the same device number

Found by a tester (a model) of the core.

**Symptom.** After the fork, a served volume was unmounted, and a changed copy of its image was mounted there. The clone committed the copy's bytes.

**Cause.** `MountWatch` compared device numbers, which the kernel reuses, as it does the IDs in `mountinfo`. The copy had the same root inode, and files older than the fork.

**Fix.** The capture adds an inotify watch to the root of each mount of a disk. It ends with the superblock, and its number is not reused. Another number at a later query fails the attempt.
`STATX_MNT_ID_UNIQUE` would need Linux 6.8.

**Test.** `test_exchanged_volume_on_the_same_device_gives_no_other_bytes`, and `test_volume_is_served_after_an_unrelated_mount` for ordinary work.

A reviewer (a model) found that the first fix failed the later jobs of an attached parent after an unchanged volume was mounted again. Each fork now records the numbers
(`test_job_of_an_attached_parent_reads_a_volume_that_was_mounted_again`).

**Cost.** Each capture reads `mountinfo` once more. Each fork makes one call for each such mount, and each query one. A volume that is unmounted and mounted again unchanged during a fork fails the attempt too.

FUSE mounts, and those below a file server or autofs, keep the old comparison: their lookup can hang, and autofs mounts an idle volume again.
