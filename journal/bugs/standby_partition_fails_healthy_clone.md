# A new coordinator failed a clone that it could not reach

**Found by.** A tester (a model), area `cluster`. Scripts: `standby_partition_fails_healthy_clone.sh`.

**Symptom.** A running clone failed with "it does not answer".

**Cause.** After a takeover, every attempt counted as unreleased until its host had answered, and was
failed after 10 s.

**Fix.** An inherited attempt is treated like a released one: it is lost only without both lease and
answer. If it was in fact never released, its restart now waits for the end of the partition.

**Test.** `CloneMonitorTest.NewCoordinatorKeepsTheAttemptOnALeasedHostThatItCannotReach`. It was not run
on the old code; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
