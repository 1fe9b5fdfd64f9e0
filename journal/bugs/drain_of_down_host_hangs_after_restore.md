# `drain` of a host that is down waits for a result that no host has

Found by a tester (a model), area `upgrades`: `drain_of_down_host_hangs_after_restore`.

**Symptom.** A restore of etcd brings back a removed fork. `forget` asks for a drain, and `drain` never returns.

**Cause.** Only a host that answers can show that it lacks the replica.

**Fix.** Open. Giving the result up was rejected, because the host that is down may hold the last copy. The error of `forget` now names
`flockfork remove`.

**Test.** `tests/known_bugs/scripts/drain_of_down_host_hangs_after_restore.sh`, an expected failure.

**Why no rule over the present records can fix it.** In a second history the fork was never removed, and the other replica's host has
returned with an old disk. etcd and all running hosts are then in the same state, and the host that is down has the last copy. A `drain`
that returned would tell the operator to discard it. A fix needs a lasting record of each removal on the hosts' disks, which is a new
stored format, and was not built.
