# A failed `local up --disk-mib` aborted

**Found by.** A developer (a model), while running a test.

**Symptom.** If a daemon did not start, the command aborted with `cannot remove all`, hid the cause and left the pool's files.

**Cause.** Its cleanup ran in the mount namespace that has the hosts' disks.

**Fix.** It unmounts them first.

**Test.** A case of `test_failed_up_names_the_cause_and_leaves_nothing`. It failed on the old code.
