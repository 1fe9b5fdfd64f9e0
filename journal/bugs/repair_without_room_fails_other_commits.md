# Repair filled disks that had no room for the replica

Found by a tester (a model), area `review_storage`. Scripts: `repair_without_room_fails_other_commits`.

**Symptom.** The copy was made and discarded forever, and unrelated commits got `ENOSPC` meanwhile.

**Cause.** The fix for compressed results removed the size check instead of correcting it.

**Fix.** The target states its room, and the source refuses if its file is larger. That needs no stored size,
which the records of old results would lack.

**Test.** `test_repair_sends_nothing_to_a_disk_without_room`. It was not run without the fix.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
