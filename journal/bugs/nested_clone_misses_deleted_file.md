# A nested clone missed its parent's deletion

Found by a reviewer (a model) of [the check of whiteouts](sibling_write_fails_nested_clone.md).

**Symptom.** A clone wrote in a served directory, forked, and then deleted a file there. Its own clone found the file absent, and committed. The same held for the clone's own files. In any directory, a file that was emptied, or
replaced by an empty one, passed for empty, and a directory that a file had replaced passed for that file.

**Cause.** fanotify cannot watch a whole overlay. Only whiteouts counted, and only in a directory whose upper half was newer than the fork: all whiteouts share one inode, and so one time.

**Fix.** `OverlaySnapshot` lists the upper layer when the watch for deletions begins. A name has been removed if it had an inode there and has lost it, or if it had none and now covers an entry of the lower layer.

**Test.** `test_nested_clone_takes_no_removed_file_for_absent_or_empty`, of which each case failed on the old code. `test_nested_clone_scans_a_directory_that_its_parent_keeps_writing` covers ordinary work.

**Cost.** A nested fork lists all that its parent has written, and keeps about 60 bytes for each name. Beyond a million names, the listing of an unrecorded directory that has changed, or the lookup of an absent name there, fails the attempt.
