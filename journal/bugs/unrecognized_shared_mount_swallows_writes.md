# Writes to a shared mount of an unknown type never arrived

Found by a tester (a model) of the stated limits.

**Symptom.** Clones wrote and synchronized files in a directory that all hosts mount. The fork succeeded, and the directory stayed empty.

**Cause.** The type was in no list, so the mount was served and its writes were private.

**Fix.** Before a commit or a successful exit counts, the daemon compares the directories above each remaining file with its own at that
path. One with the same inode number and change time is shared, if it is on a file server or has changed since the boot. The clone then
fails for good, and the message names `files.host_paths`.

**Test.** `test_write_to_a_shared_mount_of_an_unknown_type_fails_the_clone`.

**Cost.** Each commit and exit walks the clone's written files.

Sharing the mount by itself was rejected: machines from one disk image have equal directories, so a wrong guess would give a clone its
host's files. Copying the files back cannot merge two clones' appends. Python's `map` has no commit, and still only warns.
