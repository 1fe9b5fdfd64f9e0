# The audit deleted a replica that had just moved back

Found by a tester (a model), area `operations`. Scripts: `audit_deletes_replica_that_drain_just_moved`.

**Symptom.** In rolling maintenance, a host deleted a file that the ledger listed on it.

**Cause.** The audit decided, and deleted by name later. A copy had replaced the file in between.

**Fix.** `DataDirectory::DeleteFileIf` registers the deletion before the ledger is read. A publication or
confirmation of the file cancels it. The mover verifies its target after the ledger's write.

**Test.** `PublicationOrConfirmationCancelsAPendingDeletion`. It fails with the fix disabled (seen).
