# A successor did not recognize a published file

Found by a tester (a model) of commits, in two ways.

**Symptom.** `kill` listed a job as `killed` although its output had replaced the earlier file. Without `kill`, the output was published twice.

**Cause.** A successor compares the inode at the output's path with the recorded one.

- With a paused writer, the commit published a copy, whose inode no record had.
- On a mount that caches names, `statx` returned the earlier file.

**Fix.** The writers are fenced, and the copy is made, before the commit is recorded. `ReadCurrentStatus` makes the client look the name up again:
`AT_STATX_FORCE_SYNC` alone refreshes only the inode that a cached name leads to, and never a cached absence. An error is no longer "absent".
Without birth times the modification time is compared too, since a later job's file can get the inode of a deleted staging file.

An attached job can commit a copy while its daemon is down. So a missing staging directory with another file at the path proves nothing, and gives `unknown`.

A marker file in the staging directory was rejected as the evidence: any other deletion of the data file would pass for a commit.

**Not tested.** NFS. Its client revalidates a directory's names when that is opened, by its documentation of close-to-open consistency.

**Tests.** `SharedOutputTest.FenceRecognizesCommitByCopy`, `test_cached_name_does_not_hide_the_commit`.
