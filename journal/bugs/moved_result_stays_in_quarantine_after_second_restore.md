# A moved result stayed in quarantine after a second restore

**Found by** a tester (a model), area `upgrades`.

**Symptom.** The ledger named the result again, but with the hosts from before a drain, and it stayed unreadable.

**Cause.** Only a listed host looked into its quarantine.

**Fix.** Each audit recovers the quarantined files whose digests are in the ledger. The existing check of unlisted
replicas then lists the host.

**Test.** `AuditRecoversAQuarantinedReplicaOnAHostThatTheLedgerDoesNotList`. Seen to fail on the old code.
