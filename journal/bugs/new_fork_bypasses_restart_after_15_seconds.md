# A new fork bypassed a restart after 15 s

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`new_fork_bypasses_restart_after_15_seconds.sh`.

**Symptom.** The clone failed at its restart timeout.

**Cause.** `HoldTimer` also suspended the holds of restarts.

**Fix.** It does so only for elastic forks, whose restarts can wait without a limit.

**Test.** `QueuePolicyTest.SmallClonesDoNotTakeTheCoresThatARestartWaitsFor`, now over a minute. It was
not run on that version; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
