# A restart starved behind smaller jobs

**Found by.** A tester (a model), area `clients`. Scripts: `restart_starves_behind_smaller_jobs.sh`.

**Symptom.** A lost 4-core clone did not restart while 1-core jobs kept arriving.

**Cause.** `HoldHostsForRestarts` held only hosts that already had room.

**Fix.** It also holds the compatible hosts that are closest to having room, within the limits of
`HoldTimer`.

**Test.** `QueuePolicyTest.SmallClonesDoNotTakeTheCoresThatARestartWaitsFor`. It was not run on the old
code; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
