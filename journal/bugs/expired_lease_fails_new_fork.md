# A new fork failed with "requested lease not found"

Found by a tester (a model), area `core`, once in a recorded history.

**Symptom.** A `map` job failed at its start, about 7 s after its host had lost its connections to etcd.

**Cause.** The write that creates a fork's record names the host's lease, and is repeated with the next one if that has expired. But after a try
without a response, the client reports any refusal as an unknown outcome, and the launch took that for its timeout.

**Fix.** The launch repeats the write until its deadline, and continues with the record if the earlier try has created it.

**Test.** `test_fork_succeeds_if_its_lease_expires_during_the_creating_write`.
