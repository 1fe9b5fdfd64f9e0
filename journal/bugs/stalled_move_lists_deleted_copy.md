# A stalled move listed a copy that an audit had deleted

Found by a reviewer (a model) of [an earlier fix](audit_deletes_replica_that_drain_just_moved.md), by reading. A tester (a model) of the operator's tools ran the fourth order (`drained_host_receives_replica_in_transit`), and the model that fixed them read the last two. A reviewer (a model) ran the sixth (`commit_lists_host_drained_during_its_copy`).

**Symptom.** `drain` returned while a file had one copy. In the fifth order, 256 finished jobs would be lost with no disk at fault.

| Order | Files |
|---|---|
| An audit that an earlier move has requested, and that has no minimum age, deletes the new copy | Images |
| The move's write to etcd times out, the target deletes its copy, and the write then commits | Images |
| Over 120 s, or 40 s for a job's file, pass between the copy and its listing | All |
| The target is drained during the copy. That drain returns, and the move then lists the target | Results and images |
| Over 40 s pass between the first copies and their listing, and both hosts delete them | History and credentials |
| A host is drained after a clone's commit has chosen it, and before the ledger lists it | Results |

**Cause.** Only its age protected a copy until etcd listed it, and a move verified its target after the listing, or never.

**Fix.** No step depends on time now.

| Side | Steps |
|---|---|
| The writer | Reads the record. Writes or verifies the copy, which cancels a pending deletion. Lists it by compare-and-swap, which also requires that no drain of the target has started |
| The audit (`DeleteUnlistedReplica`) | Registers the deletion. Verifies both listed copies. Rewrites the record unchanged unless it lists this host; for a job's file without a record, it rewrites `history/version`. Deletes the copy unless that was canceled |

So a listing succeeds only if its copy exists. The minimum age only saves a slow move from repeating its copy.
A commit checks for a drain again after each copy (`CommitAvoidsAHostThatIsDrainedDuringItsCopy`, which failed without that). It does so after its listing too, and then moves that replica before it returns.

**Rejected.** A verification by `drain`. It cannot tell which files have left a host that is down, or that an earlier command has drained, and it would leave the moves after a host's loss unprotected.

**Cost.** One write to etcd for each deleted surplus copy, so none is deleted while etcd refuses writes. One call and one read for each move, and one read for each commit. A daemon of an earlier release takes neither side's steps.

**Tests.** `test_audit_fences_a_delayed_listing_before_it_deletes_a_copy`, for every kind of file, `ConfirmationLeavesAHostThatWasDrainedBeforeTheLedgerListedIt`, and both cases of `test_move_of_an_image_checks_its_target_after_the_copy` failed on the old code.
`StalledMoveDoesNotListACopyThatAnAuditHasDeleted`, the three tests after it and `StalledFirstListingFailsOnceAnAuditHasDeletedItsCopy` force single orders, and were not run on the old code.

**A lead, by a reviewer's reading.** After a restore of etcd, the audit's rewrite hides that an image's record is older than the restore (`may_have_later_use`), as a move already did. An unpinned image
would then be deleted instead of quarantined. That needs a backup from between the end of its upload and its first pin by a name or a job, and a surplus copy. It was not reproduced.
