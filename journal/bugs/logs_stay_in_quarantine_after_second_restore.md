# Logs stayed in quarantine after a second restore

**Found by.** A tester (a model), area `upgrades`, by reading.

**Symptom.** After a restore from an old backup and then from a newer one, a fork's results returned, and its logs did not.

**Cause.** The audit recovered only replicas.

**Fix.** It also recovers the log of each recorded attempt.

**Test.** `AuditRecoversAQuarantinedReplicaOnAHostThatTheLedgerDoesNotList`. It was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
