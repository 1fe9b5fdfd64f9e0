# A disk with one free inode accepted clones and killed them

**Found by.** A tester (a model), area `administration`, without a script.

**Symptom.** Each clone on that host failed at its release, which cost an attempt.

**Cause.** The check of the disk counted only bytes.

**Fix.** A disk with fewer than eight free inodes counts as full.

**Test.** `test_host_without_free_inodes_gets_no_clone`. It failed on the old code.
