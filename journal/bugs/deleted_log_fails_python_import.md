# A deleted log failed a Python import

Found by a reviewer (a model). It was a regression of [the watch for deletions](served_listing_is_not_of_fork_instant.md).

**Symptom.** A log in a served directory was deleted after the fork. A clone created `__pycache__` there and listed the directory, as two imports do. Its attempt failed,
although nothing used the log. An emptied file did the same.

**Cause.** With `xino`, overlayfs looks up each name that it lists in a directory with an upper half, for its inode number. The lookup of a removed name fails the attempt.

**First attempt,** undone. Every such lookup succeeded, and only the request for the attributes failed. overlayfs keeps its own copy of the mode and type, so clones got `EACCES` or
`ENOTDIR`, and committed.

**Fix.** Before it fails a lookup, the view reads the thread's system call from procfs. Only `getdents` gets a placeholder, and its entry expires at once. Any other use of the name
repeats the lookup before the kernel looks at the mode or type, and fails the attempt.

**Test.** `test_listing_of_a_written_directory_needs_none_of_its_removed_files`, seen to fail on the old code. After the listings it uses a removed file, link or directory, or an
emptied file, and expects the failure.

**Cost.** Each such listing asks the parent's host once for each removed name.
