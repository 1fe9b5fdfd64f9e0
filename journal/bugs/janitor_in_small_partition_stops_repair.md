# A janitor in a small partition kept its role

Found by a tester (a model), area `review_storage`. Scripts: `janitor_in_small_partition_stops_repair`.

**Symptom.** It reached one other host, and repaired nothing.

**Cause.** One answer was enough to keep the role.

**Fix.** After a repair that failed as unavailable, all of three hosts must answer. Cost: while both
conditions last, the role rotates, which restarts the reaper's timeouts.

**Test.** `test_janitor_that_cannot_reach_the_target_of_a_repair_is_replaced`. It was not run without the fix.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
