# `drain` ignored quarantined results

Found by a tester (a model), area `operator`.

**Symptom.** After a restore from an older backup, `drain` exited 0 on each host. New disks then lost both replicas of a result that a newer
backup lists.

**Cause.** A drain counted only the replicas in the ledger.

**Fix.** As its last step, `drain` has the host look for results that the ledger lacks, and exits 1 with a path and the remedy. That includes
confirmed replicas that the disk audit has not quarantined yet, as just after the daemon's start. Moving them was rejected: without a ledger
entry nothing would keep two copies on different hosts, or ever delete them.

**Cost.** One read of etcd for each replica that is still on the drained disk. A host that is down is not checked.

**Test.** `test_drain_fails_until_quarantined_results_are_moved_away`.
