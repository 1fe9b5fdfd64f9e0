# Host without mount fails jobs on busy pool

Found by a tester (a model), area `core`.

**Symptom.** One clone host lacks the shared mount, and the other is busy. The job's clone restarts on the faulty host until it has no attempt left, and the job fails.

**Cause.** A restart took a host on which the clone had failed whenever no other was free at that moment.

**Fix.** The last attempt of an elastic fork's clone excludes the hosts on which it has exited with an error, if the idle pool would have another.
It then waits for that host. Not counting such exits at all was rejected: a job whose input no host reaches would never end.

**Cost.** On a busy pool, a job that fails on every host fails only once another host is free.

**Test.** `LastAttemptOfAnElasticCloneAvoidsItsFailedHostsIfItCan`.
