# A submission failed just after etcd had returned

Found by a tester (a model) of the clients, in a recorded history. An earlier script of [the same promise](detached_submission_fails_without_quorum.md) showed it on a busy machine.

**Symptom.** `map --detach` waited through an outage of etcd, and then failed with "an image needs the disks of 2 hosts, but 0 is up".

**Cause.** All leases had expired, and the submitting host was the first to reach etcd again.

**Fix.** The count of hosts is awaited for 10 s.

**Cost.** A pool of one host is refused 10 s later.

**Test.** `test_submission_waits_for_hosts_that_register_again`.

## With a URL

Found by a tester (a model), area `core`, in a recorded history. Script: `url_submission_fails_after_quorum_returns`.

The credentials of such a job need two hosts too, and that step did not wait: "cannot store JOB.spec on 2 hosts". The submitter now repeats its call, which has the
job's ID, for 15 s while any host or daemon is unavailable. A wait inside `ReplicatedFiles` was rejected, since it would also hold up the janitor.

**Cost.** Such an error that persists is reported 15 s later.

**Test.** `test_submission_with_credentials_waits_for_two_hosts_that_can_store_them`. It fails on the old code (seen).
