# A commit returned 0 without two confirmed replicas

Found by a tester (a model), area `cluster` and area `followup_core` and area `operations`. Scripts:
`commit_names_replica_wiped_during_quorum_loss`, `restore_deletes_unmarked_replicas`,
`stdout_result_committed_with_one_replica`, `replaced_host_leaves_one_replica`.

**Symptom.** The ledger named a host that had been wiped, forgotten or replaced since the upload, or the files
were not marked. One more fault lost the result.

**Cause.** Nothing checked the replicas after the upload, failures of the confirmation were ignored, a write
went to whoever had the address, and repair visited only known hosts.

**Fix.** Writes check the responder's name. If time has passed since the upload, the commit checks and
replaces replicas before the ledger's write, without marking them, so a refused commit is not quarantined.
After the write, `ReplicaPlacement::ConfirmResult` repeats until both listed hosts have confirmed, and
replaces one that cannot. Repair also finds names in the index that are not in the pool. A first version moved
a replica after one failed round; when a partition healed that made a needless third copy, so it now waits 3 s
while the other replica answers. Cost: two etcd reads for each commit, five for standard output, and a commit
waits while its host reaches no replica. `ConfirmReplica` gave way to `VerifyReplica`; the service keeps its
version, so that `drain` works during an upgrade.

**Test.** `test_commit_replaces_a_replica_that_is_lost_while_it_waits_for_etcd` (on 0.4.0 it already fails at
the draining host) and `test_commit_does_not_name_a_host_that_was_replaced_at_its_address`, both seen to fail
on 0.4.0. Also `ConfirmationReplacesAReplicaThatWasLostBeforeTheLedgerListedIt` and
`RepairReplacesAHostThatIsNotInThePool`.
