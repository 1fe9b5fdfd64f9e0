# Replica loss fails job on other replica host

Found by a tester (a model), area `jobs`.

**Symptom.** The host that launches a stored image runs no clone. If one replica's host is lost and the other is the job's only clone host, the controller launches the image there, and the detached job fails at once.

**Cause.** The launching host runs no clone. It was chosen among the replicas' hosts and the caller's, and a controller is always on a clone host.

**Fix.** If that choice is the fork's only live clone host, another host that answers launches the image, and reads it from the replica.

**Cost.** The image then crosses the network twice.

**Test.** `test_job_runs_on_the_only_host_with_a_replica`.
