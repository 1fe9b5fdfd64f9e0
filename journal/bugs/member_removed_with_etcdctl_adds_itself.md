# A member that the operator had removed added itself again

Found by a tester (a model), area `operator`.

**Symptom.** After `etcdctl member remove`, the member's next start added it again. If a successor had replaced it, it advised the removal of
that successor.

**Cause.** It inferred its removal from the length of the others' `etcd_endpoints`, which changes only at their restart, and not at all in a move.

**Fix.** A member that replaces itself discards its data before it asks for its removal. So if it has data of this cluster, and the cluster lists neither its
ID nor its address, the operator has removed it. It then waits and names the remedies. The reports no longer carry a member count.

**Cost.** A removed member whose disk is empty too looks like a new one, and joins if `etcd_endpoints` leaves room.

**Test.** `test_member_that_the_operator_has_removed_does_not_add_itself`.
