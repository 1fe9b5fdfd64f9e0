# A later mount gave a clone other bytes

Found by a tester (a model) of files, containers and users.

**Symptom.** A volume was mounted on a served directory after the fork, or exchanged. The clone read its files without an error.

**Cause.** A mount's root counted as the same directory whatever its identity, since an open can trigger autofs, and its old files have old
timestamps.

**Fix.** `MountWatch` keeps the parent's `mountinfo` open, and fails a query whose path has come to another volume. Automatic mounts are
exempt. Mount IDs would not do, since the kernel reuses them at once.

**Test.** `test_later_mount_gives_no_other_bytes`. Its plain unmount was already noticed.

**Cost.** One `poll` for each query. A mount that changes before a job's second capture is seen only by the comparison of the tasks' files.
