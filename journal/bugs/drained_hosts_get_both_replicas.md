# A commit stored replicas on drained hosts

Found by a tester (a model), area `administration`. Scripts: `drained_hosts_get_both_replicas`.

**Symptom.** With a full local disk, both replicas went to hosts that `drain` had released. Their removal lost
the result.

**Cause.** The siblings' hosts were used without their drain flags.

**Fix.** Before the ledger's write, the commit reads the flags and copies to ready hosts. Reading them before
the upload would stall standard output while etcd has no quorum. If no host is ready, draining ones are still
used. Cost: one etcd read for each remote replica.

**Test.** `test_commit_avoids_the_host_of_a_sibling_that_is_drained`. It fails without the fix (seen).
