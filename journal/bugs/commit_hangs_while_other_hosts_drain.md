# A commit waited forever while all other hosts drained

Found by a tester (a model), area `cluster`. Scripts: `commit_hangs_while_other_hosts_drain`.

**Symptom.** The fork never became final, and so no drain ended.

**Cause.** The pool's candidates omitted draining hosts.

**Fix.** They come last instead, also for the repair of a lost replica.

**Test.** `test_commit_replaces_a_replica_that_is_lost_while_it_waits_for_etcd`. It fails on 0.4.0 (seen).
