# A removal by a 0.3.0 daemon left files in quarantine

Found by a tester (a model), area `operations`. Scripts: `removal_during_upgrade_quarantines_results`.

**Symptom.** Newer hosts quarantined the replicas of a removed fork.

**Cause.** 0.4.0 dropped the field of `DeleteFilesRequest` that 0.3.0 sends.

**Fix.** The field is read again. A host that misses that request still quarantines its files: a tombstone of
0.3.0 cannot be told from one that 0.4.0 wrote after a restore, and deleting on it could lose a result.

**Test.** `RemovalByADaemonThatSendsNoTombstoneDeletesConfirmedReplicas`. It uses new interfaces and was not
run on 0.4.0; the script fails there.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
