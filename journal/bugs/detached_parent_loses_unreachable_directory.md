# A detached parent lost a working directory that its user cannot reach

Found by a tester (a model) of files, containers and users.

**Symptom.** After `sudo -u`, the tasks of a detached parent got `EACCES` for files below their working directory.

**Cause.** The reader of a stored image held only the root directory.

**Fix.** The image names those directories with their inode numbers and birth times. The reader opens them before it drops its privileges,
and fails the attempt if another directory has the path.

**Test.** `test_working_directory_below_one_that_the_user_cannot_search`, also after a reboot and a swap.
