# A swap on a Btrfs subvolume gave a clone other bytes

Found by a tester (a model) of files, containers and users.

**Symptom.** A directory on a mounted subvolume was swapped and got an entry, or a snapshot took a subvolume's name. The clone read the
other file.

**Cause.** fanotify refuses a file system mark at a subvolume with `EXDEV`, each subvolume has its own device number, and a snapshot keeps
its source's timestamps.

**Fix.** The daemon sets the mark through a detached, read-only mount of the top-level subvolume, and keys the watch by the device of
`mountinfo`. The reader compares a subvolume's own creation time with the fork.

**Test.** `test_swap_on_a_btrfs_subvolume_is_noticed`.

**Cost.** One such mount for each file system, and one more whenever the host begins to serve files again.
