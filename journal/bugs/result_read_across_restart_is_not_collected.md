# A result that is read across a restart of the daemon never counts as read (open)

Found by a tester (a model), area `operator`, as `drain_waits_for_result_read_across_restart`.

**Symptom.** The parent reads every byte, in two calls. `drain` still waits while it holds its handle, and the fork never expires. No data is lost.

**Cause.** The ranges that the parent has read are only in the daemon's memory.

**Fix.** None was built. Counting any read that reaches the end would expire results of which only the tail was read. The ranges would have to move into the
library, which changes the guest protocol, or into etcd, which costs a write for each partial read.

**Test.** `tests/known_bugs/scripts/result_read_across_restart_is_not_collected.sh` exits 1, and its control 0.
