# Two regressions for results of earlier formats

Found by a tester (a model), area `review_storage`. Scripts: `rolling_upgrade_stops_repair_of_old_results`,
`old_result_with_two_damaged_chunks_is_unreadable`.

**Symptom.** An upgraded janitor could not copy an old result to a host of 0.4.0. An old result with a
different corrupt chunk in each replica was unreadable until the next audit.

**Cause.** The new checks required a responder's name, which 0.4.0 does not send, and a whole intact file.

**Fix.** An unnamed responder may take a result of an earlier format. A read that finds both files damaged has
one host combine them, and continues.

**Test.** `DaemonThatDoesNotNameItselfTakesOnlyResultsOfEarlierFormats` and
`CombinesCorruptReplicasOfFormat1`. They were not run without the fix.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
