# A served file server hides a deletion and a directory's rename

Found by a model that read the code, and then shown by the script.

**Symptom.** After the fork, a file is deleted, or a directory is swapped for an older one that then gets a new entry. A clone finds the file absent, or reads the other
directory's file, as a `fork(2)` child would.

**Cause.** fanotify reports no change by another client, so only timestamps are left.

**Open; no fix exists** that spares ordinary work. A directory that has lost a file has the same attributes and entries as one in which a temporary file came and went. A swapped
directory with a new entry has those of an unmoved one with a new log, if its parent has got a new entry too. Only a listing from before the fork tells them apart, which would be of the whole mount.
Failing in each changed directory would fail nearly every job that writes a log. Stored images take [such listings](old_disk_serves_old_file_to_tasks.md) near their arguments.

**Test.** `tests/known_bugs/scripts/file_server_hides_deletion_and_rename.sh`.
