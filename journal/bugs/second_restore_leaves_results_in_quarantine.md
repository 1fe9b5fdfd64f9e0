# Replicas stayed in quarantine although the ledger listed them again

Found by a tester (a model), area `administration`. Scripts: `second_restore_leaves_results_in_quarantine`.

**Symptom.** After a restore from an old and then a newer backup, a listed result was unreadable.

**Cause.** The audit never looked in `quarantine/`.

**Fix.** It moves a listed file back, and verifies it.

**Test.** `AuditRecoversAQuarantinedReplicaThatTheLedgerListsAgain`. It fails with the fix disabled (seen).
