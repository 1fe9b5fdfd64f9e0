# A file that was replaced and then deleted was absent

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `sed -i` and then `gzip` on a file. The clone got `ENOENT`, and committed.

**Cause.** The watch took a name's first event, the rename, for its creation. fanotify does not say whether a rename has replaced a file. The kernel also merged a process's
deletion, creation and second deletion into the event of a temporary file.

**Fix.** Only `FAN_CREATE` as the first event proves that a name was absent. With `FAN_REPORT_TARGET_FID`, the kernel merges only the events of one inode.

**Test.** `test_change_does_not_pass_for_an_absent_file`, seen to fail on the old code, as was `test_file_that_one_process_deletes_twice_is_not_absent`.

**Cost.** A file that is created by a rename and deleted again after the fork is listed, and its lookup fails the attempt.
