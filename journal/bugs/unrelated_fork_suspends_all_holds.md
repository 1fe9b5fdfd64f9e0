# One stalled fork suspended the holds on all hosts

**Found by.** A tester (a model), area `review_cluster`, in an earlier fix of this release. Scripts:
`unrelated_fork_suspends_all_holds.sh`.

**Symptom.** Whole-host forks on other hosts timed out.

**Cause.** `HoldTimer` had one timer for the pool.

**Fix.** Each fork has a timer, and the oldest hold on a host decides for that host.

**Test.** `QueuePolicyTest.OnlyTheOldestHoldOnAHostSuspendsItsHolds`. It was not run on that version; the
script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
