# A restore took a damaged member for one of another cluster

**Found by.** A tester (a model), area `review_recovery`. Script: `store_init_calls_damaged_member_another_cluster.sh`.

**Symptom.** No member started, and the message did not name the damage.

**Cause.** A damaged member reports no cluster ID, and the plan compared that with the others' IDs.

**Fix.** `store init` refuses data that the hash check has marked, and names both remedies. The plan compares only known IDs.

**Test.** The ends of `test_running_member_with_a_changed_value_stops`, which failed without the fix, and of `BootstrapRefusesDataOfDifferentClusters`.
