# A served file server hides a deletion and a directory's rename

Found by a model that read the code, and then shown by the script.

**Symptom.** After the fork, a file is deleted, or a directory is swapped for an older one that then gets a new entry. A clone finds the file absent, or reads the other
directory's file, as a `fork(2)` child would.

**Cause.** fanotify reports no change by another client, so only timestamps are left. A new entry overwrites those of the rename.

**Fix of the usual swap,** `mv current previous; mv backup current`. The directory that has lost the name still shows its rename: its change time is after the fork and differs from its modification
time, and its first entry is older than the fork, unlike that of a copy or a new output. A directory whose entries have changed counts as swapped if such a one is beside it, and is
named after it, like `current.old`, or is `old`, `previous` or `backup`. The first version took any name, and a reviewer (a model) showed that `mv run run.done` then failed the reads beside a new log.

**Test.** `test_swap_on_a_file_server_is_noticed_after_a_new_entry`. The swap failed on the old code. A copy, a renamed output and new logs fail no read.

**Cost.** If a directory and one of its subdirectories have both changed, the reader lists up to 4,096 names of the first. A clone fails at an old file of `data` if, between the fork and the first use of the
enclosing directory, `data` has got a new entry and a directory with such a name has been renamed or given another mode.

**Open; no fix exists** that spares ordinary work, for the deletion, and for a swap whose old directory is deleted, moved elsewhere, named otherwise or written to. A directory that has lost a file has the same attributes and entries as one
in which a temporary file came and went. Such a swapped directory has those of an unmoved one with a new log, in a parent that has lost a temporary file. Only a listing from before the fork tells them apart, which would be of the whole mount.
Failing in each changed directory would fail nearly every job that writes a log. Stored images take [such listings](old_disk_serves_old_file_to_tasks.md) near their arguments.
`tests/known_bugs/scripts/file_server_hides_deletion_and_rename.sh` shows both.

**Another design.** Only state from before the fork helps: a snapshot on the server, or a listing of directories that the caller names, taken before `ff_fork` returns. A further rule on names would be another guess.
