# Merged rename events hid a removal, or invented one

Found by a reviewer (a model) of [the watch for deletions](replaced_then_deleted_file_is_absent.md).

**Symptom.** One process renamed a served file away and back, replaced it after a hard link, or exchanged it. If the file was then deleted or empty, a clone saw it so, and committed.
Conversely, a new empty file that was renamed twice counted as a replacement, and failed the attempt.

**Cause.** `RemovalLog` judged a name by its first event. The kernel merges the unread events of one thread, name and inode, which lost the order of `FAN_MOVED_FROM` and `FAN_MOVED_TO`, and the `FAN_ATTRIB`
that shows a replaced inode. An exchange has no such event.

**Fix.** A name was there at the fork if it loses an inode that it has not got since, and that is not newer than the fork.

| Case | Decided by |
|---|---|
| Away and back | `FAN_RENAME`, which merges only with an identical rename |
| An exchange | Its second rename takes away an inode that never arrived |
| A replacement after a hard link | A thread that has linked to an old inode may have replaced it, until the queue has been empty |
| A deletion and a link to the same inode | A merged event is no arrival, so the name's later loss counts |
| A replacement of a directory after a `chmod` | A thread that has changed and removed an old directory may have replaced it |
| Two renames before a deletion | The deleted inode is new |

A reviewer (a model) found the directory's case, and that the first fix, which took a merged event for a deletion, listed each temporary hard link.
An earlier version took every rename's target for a replacement. It failed clones beside any output that is published by a rename, as those of rsync and Snakemake are.

**Test.** `test_merged_events_of_one_thread_hide_no_removal`, `test_change_of_mode_hides_no_replacement_of_a_directory` and `test_merged_events_of_new_files_fail_no_directory_scan`, seen to fail on the old code. In 3,000 directories with up to 14 random renames, exchanges,
links, creations and deletions each, the old code lost a name in 488, and the first fix in none.

**Cost.** Up to 9 MB for the inodes. A new name counts as removed if a thread links to an old file and, within about 50 ms, renames another file to the name. That fails only a lookup of the name while it is empty or deleted.

**Open,** because two sequences give the same events:

| Sequence | Has the events of | Result |
|---|---|---|
| Delete or rename another hard link of a file, and at once replace the file | The deletion of any old file before the publication of an output | Is missed: `deleted_hard_link_hides_replacement.sh` |
| Delete a name, link the same inode to it, and delete it again, all at once | A temporary hard link | Is missed, by reading |
| Link to an old file and at once rename a new one, or rename a new file twice and then delete an old one. Change and remove an old directory, and at once rename a new one | The replacement of a file with two links, or of that directory | Counts as one: `ambiguous_rename_fails_directory_scan.sh` |

**No fix is left with fanotify's notifications,** since the kernel has merged the events before any reader sees them, and Linux 6.1 has no permission event for a rename or a deletion. Reading the queue sooner only shortens the 50 ms.
A snapshot of the file system would help, and so would a BPF program on the hooks of `unlink` and `rename`, which reports each call with the replaced inode.
