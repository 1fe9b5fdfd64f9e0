# Nested forks stayed queued behind the clones that had made them

**Found by** a tester (a model), area `records`.

**Cause.** A clone that has exited keeps its namespace for the snapshot of its queued fork, and kept its cores with it.

**Fix.** Its host and the queue release its cores and its clone slot at the exit. Its memory stays reserved, since the snapshot uses it.

**Test.** `test_exited_clones_leave_their_hosts_to_their_nested_forks`, seen to fail on the old code.
