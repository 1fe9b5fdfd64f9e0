# Members took disks that were mounted late for copies

**Found by.** A tester (a model), area `upgrades`. Script: `members_refuse_disks_that_are_mounted_late.sh`.

**Symptom.** The members waited until their units were restarted, and advised a restore.

**Cause.** Any log that appeared after the launcher's start counted as a copy in progress.

**Fix.** A directory that appears with the identity that is recorded in it is no copy, so the launcher judges it afresh.

**Test.** `test_members_start_once_their_disks_are_mounted`. It failed on the old code.
