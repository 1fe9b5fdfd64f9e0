# The history and credentials failed just after a lost quorum

Found by a tester (a model) of the core: `url_submission_fails_after_quorum_returns` and `archived_key_fails_after_quorum_returns`.

**Symptom.** `map --detach` waited through a pause of etcd, and then exited 1. It could not store its credentials, or advised giving up an intact segment of the history.

**Cause.** Every lease had expired, and `ReplicatedFiles` looked for hosts before the others had registered again.

**Fix.** While this host has no lease, and for 10 s after it found its lease expired, a read waits for one of the file's hosts and a first write for two ready hosts.

**Cost.** In that time, a call whose hosts are really down fails up to 10 s later.

**Test.** `test_history_waits_for_hosts_that_register_again`, which failed on the old code. Only the tester's script has run the write.

**An earlier fix, undone.** 33df4e32 made the submitter repeat its call for 15 s. It fixed the first script, but a submission without a daemon then took 19 s to fail,
and the wait in `ReplicatedFiles` made it redundant.
