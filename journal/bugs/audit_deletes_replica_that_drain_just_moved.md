# The audit deleted a replica that had just moved back

Found by a tester (a model), area `operations`. Scripts: `audit_deletes_replica_that_drain_just_moved`.

**Symptom.** In rolling maintenance, a host deleted a file that the ledger listed on it.

**Cause.** The audit decided, and deleted by name later. A copy had replaced the file in between.

**Fix.** `DataDirectory::DeleteFileIf` registers the deletion before the ledger is read. A publication or
confirmation of the file cancels it. The mover verifies its target after the ledger's write.

**Test.** `PublicationOrConfirmationCancelsAPendingDeletion`. It fails with the fix disabled (seen).

## A second window

The same script failed once more, on a busy machine with the code of 0.6.0, and one result was lost with the next disk.

**Cause.** The audit took the file's age from its earlier listing. So a copy that was published before the deletion's registration, and listed after the audit's read of the ledger, still counted as old.
The mover's verification then made the host restore the file, but `drain` had already returned. That order is by reading; the daemons' logs were not kept.

**Fix.** The audits of results and of images read the age after the registration, as that of the job history did.

**Test.** `AuditKeepsACopyThatHasArrivedSinceItsListing` stops the audit with a file lease, and fails without the fix. The images' audit has no such test.

The further orders that a reviewer (a model) read are [closed by a fence](stalled_move_lists_deleted_copy.md).
