# A file that was replaced and then deleted was absent

Found by a tester (a model) of the core.

**Symptom.** After the fork, the parent ran `sed -i` and then `gzip` on a file. The clone got `ENOENT`, and committed.

**Cause.** The watch took a name's first event, the rename, for its creation. The kernel also merged a process's
deletion, creation and second deletion into the event of a temporary file.

**Fix.** A rename that replaces an inode reports its new link count, as `FAN_ATTRIB`, between `FAN_MOVED_TO` and `FAN_MOVE_SELF`. If that is the thread's next event, the name counts as removed.
With `FAN_REPORT_TARGET_FID`, the kernel merges only the events of one inode.

The first version took each rename's target for an earlier name. A reviewer (a model) showed that this failed the scan of a directory with outputs that renames had published.

**Test.** `test_change_does_not_pass_for_an_absent_file` and `test_file_that_one_process_removes_twice_is_not_absent`, seen to fail on the old code. `test_outputs_that_renames_have_created_fail_no_directory_walk` covers ordinary work.

**Cost.** Each change of attributes on the host is an event too.

The kernel's merging of events needed [a second fix](merged_rename_events_hide_removal.md).
