# Replica loss fails job on other replica host

Found by a tester (a model), area `jobs`.

**Symptom.** The host that launches a stored image runs no clone. If one replica's host is lost and the other is the job's only clone host, the controller launches the image there, and the detached job fails at once.

**Cause.** By reading, in `images/image_session.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/replica_loss_fails_job_on_other_replica_host.sh`, an expected failure.
