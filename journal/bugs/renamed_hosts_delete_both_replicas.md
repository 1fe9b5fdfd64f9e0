# The audit trusted whoever answered, and never listed a copy again

Found by a tester (a model), area `operations`. Scripts: `renamed_hosts_delete_both_replicas`,
`restore_loses_results_moved_after_the_backup`.

**Symptom.** After every `host_name` changed, all replica files were deleted. After a restore of etcd, a
result that had moved since the backup stayed unreadable beside two intact files.

**Cause.** The audit deleted an unlisted copy once one byte was readable under a listed name. The old name's
last address was the auditing daemon itself. If nothing was readable it kept the file, but nothing used it.

**Fix.** `VerifyReplica` names the host that it is for, and any other daemon refuses it. A copy is deleted
only after both listed hosts have read theirs whole. If no listed host has it, the auditing host lists itself.
A stored ID for each data directory was considered and not built: a daemon locks its directory, so two names
that answer already prove two directories, and machines cloned from one image would share an ID. Cost:
deleting a surplus copy reads both others from disk.

**Test.** `test_result_survives_new_names_of_both_its_hosts`. It fails on 0.4.0 (seen). Also
`AuditListsAnUnlistedReplicaIfTheListedOnesAreMissing` and
`AuditKeepsAnUnlistedReplicaWhileAListedOneIsCorrupt`.
