# A wrapper that replaced a merged file and failed lost the earlier one

Found by two testers (models), areas `history` and `clients`.

**Symptom.** After `sed -i` on the merged file, or a rename of its directory, the wrapper failed. The backup of the earlier file was deleted.

**Cause.** The restore took any other inode at the path for a later job's file, and a missing directory for a missing backup.

**Fix.** A missing directory is created again. Beside another inode, the backup becomes `NAME.stale`, with a message. Restoring it would be right for the wrapper's file, but nothing tells that
from the file of a concurrent job that has succeeded, which would silently get older contents. The testers' scripts expect the earlier file at its own path, so they still report this.

**Test.** `test_failed_wrapper_that_has_moved_a_merged_file_loses_no_earlier_one`.
