# A submission failed just after etcd had returned

Found by a tester (a model) of the clients, in a recorded history. An earlier script of [the same promise](detached_submission_fails_without_quorum.md) showed it on a busy machine.

**Symptom.** `map --detach` waited through an outage of etcd, and then failed with "an image needs the disks of 2 hosts, but 0 is up".

**Cause.** All leases had expired, and the submitting host was the first to reach etcd again.

**Fix.** The count of hosts is awaited for 10 s.

**Cost.** A pool of one host is refused 10 s later.

**Test.** `test_submission_waits_for_hosts_that_register_again`.
