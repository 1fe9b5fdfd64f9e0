# A receive never returned in a fork that the janitor had ended

**Found by** a tester (a model), area `records`.

**Cause.** A clone that had committed and then lost its host has no recorded exit, so it still counted as a sender.

**Fix.** A finished fork has no sender, and no clone as a recipient.

**Test.** `ReceiveFailsInAFinishedForkWhoseCloneReportedNoExit`, seen to fail without the fix.
