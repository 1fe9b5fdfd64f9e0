# `drain` of a host that is down waited for a result that no host has

Found by a tester (a model), area `upgrades`: `drain_of_down_host_hangs_after_restore`.

**Symptom.** A restore of etcd brings back a removed fork. `forget` asks for a drain, and `drain` never returns.

**Cause.** Only a host that answers can show that it lacks the replica.

**Fix.** `drain` exits 1 and names the fork and both remedies: start that host, or `flockfork remove`. It does so once the host has been down for
10 s without progress and the other replica's host has reported its copy as missing or corrupt. While that host is silent too, it still waits.

**Why it cannot succeed.** In a second history the fork was never removed, and the other replica's host has returned with an old disk. etcd and
all running hosts are then in the same state, and the host that is down has the last copy. A `drain` that succeeded would tell the operator to
discard it.

**Cost.** A check reads one result, at intervals that double from 10 s to 160 s. If the host with the last copy only reboots, `drain` must be repeated.

**Test.** `test_drain_names_a_result_that_only_a_host_that_is_down_can_have`. Seen to fail on the old code. The tester's script, with a real restore, gets the error too.

**Also fixed.** `remove` refused a fork that the janitor had finished, if a lost clone had recorded its usage but not its exit: that looked like a
clone that serves a nested fork. Test: `RemovesAFinishedForkWhoseLostCloneServedANestedFork`.

**The reverse case** (`drain_hangs_if_other_replica_host_is_down`, found by a tester (a model), area `operator`). The drained host was up and lacked
its replica, and the other host was down. The check ran only for a drained host that was down. It now runs after 10 s without progress in either case.
The test's second case was seen to fail on the old code.
