# `drain` waits for a host that is down and may hold the only replica

**Found by** a tester (a model), area `upgrades`.

**Symptom.** After a restore of etcd, the ledger listed a removed result on a host that was down. `forget` said to drain
the host, and `drain` never returned.

**Decision.** Nobody can tell that case from one in which the host's disk has the last copy, and a successful `drain`
tells the operator to discard that disk. So the wait stays. The message of `forget` now names the way out, `flockfork
remove`.
