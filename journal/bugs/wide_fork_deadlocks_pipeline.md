# Hosts held for a wide fork deadlocked the pool

**Found by.** A tester (a model), area `history`. Scripts: `wide_fork_deadlocks_pipeline.sh`.

**Symptom.** A job that waited for its own second fork never released its host, and no fork started
again.

**Cause.** A hold had no time limit.

**Fix.** `HoldTimer` suspends a hold after 15 s without progress, for as long, and doubles that time.
The queue cannot see which jobs depend on which, so it cannot exempt them. Cost: behind long jobs, a wide
fork can wait several times their run time. The first version had one
timer for the pool; see `unrelated_fork_suspends_all_holds.md`.

**Test.** `QueuePolicyTest.HoldForAWideForkBlocksNoForkThatARunningOneWaitsFor`. It was not run on the
old code; the script fails there and passes now. `WideForkDoesNotStarveBehindLongJobs` checks the other
side.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
