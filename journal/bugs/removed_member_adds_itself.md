# A member that the operator had removed added itself again

**Found by.** A tester (a model), area `upgrades`, as a lead.

**Symptom.** Its host returned with the former settings, and the cluster had a member that was in no other's `etcd_endpoints`.

**Cause.** The launcher replaced any member that the cluster did not list.

**Fix.** Reports include the number of `etcd_endpoints`. A member with data waits, and says why, if a majority has fewer than it has.

**Test.** `test_member_that_the_operator_has_removed_does_not_add_itself`. It failed on the old code.
