# Merged rename events hide a removal, or invent one

Found by a reviewer (a model) of [the watch for deletions](replaced_then_deleted_file_is_absent.md). Both are open.

**Symptom.** One process renames a served file away and back, replaces it after a hard link, or exchanges it. If the file is then deleted or empty, a clone sees it so, and commits.
Conversely, a new empty file that is renamed twice can count as a replacement, and fail the attempt.

**Cause.** `RemovalLog` tells a rename onto a new name from a replacement by the `FAN_ATTRIB` between `FAN_MOVED_TO` and `FAN_MOVE_SELF`. The kernel merges the events of one thread and inode, and an exchange has no such event.

**What was tried.** An earlier version took every rename's target for a replacement. It was right in these cases, but failed clones beside any output that is published by a rename, as those of rsync and Snakemake are.

**Left to try.** Reading the directory's listing at the fork, or the birth time of the inode that a merged event names, could decide more cases.

**Tests.** The known issues `merged_rename_events_hide_removal` and `twice_renamed_new_file_fails_directory_scan`.
