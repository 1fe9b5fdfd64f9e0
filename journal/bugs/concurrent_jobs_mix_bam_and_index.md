# Two jobs with one output file left one's BAM beside the other's index

Suspected by a tester (a model) of jobs. A developer (a model) reproduced it by stopping a job before each rename.

**Symptom.** Both jobs exit 0. The BAM is the later job's, and `.bai` the earlier one's, so a region query gives wrong records or an error.

**Cause.** The index is renamed after the BAM, with an `fsync` of the directory in between, and nothing tied the two. A job also listed the old indexes only before its own rename.

**Fix.** The index is renamed only while the output is the job's own, and replaces no file. The job then checks the output again, and withdraws its index if that has been replaced. After its rename, a job removes
a `.bai` or `.csi` that is older than that rename. Each removal first renames the index and checks again, so that it can put back a later job's.

A reviewer (a model) showed that a single job lost its index on a mount whose rename copies the file. A file of the same size directly after the rename now counts as the job's own
(`IndexPublicationTest.RenameThatCopiesTheOutputKeepsItsIndex`).

A developer (a model) then reproduced that the wrong index stayed if either job was killed between its rename and its check. Before the index's rename, a job now leaves that file's inode and time in the
staging directory. Whoever fences the job deletes an index with that identity from beside another output, and also completes the removal of earlier indexes.

The rule of equal sizes took another job's BAM for the job's own if that arrived between the rename and the `statx`; a unit test shows it. It now applies only on FUSE and 9p, where a rename can copy.

| Rejected | Why |
|---|---|
| A lock | A paused host would keep it, and on NFS it can be local to a host |
| The later job deletes the earlier one's staged index | It would list the output's directory in every commit. The earlier job can still publish both files between that listing and the later rename |

No call renames two files at once, or one on a condition about another. So without a lock, some pause always shows the wrong pair.

**Cost.** About five `statx` calls and a `statfs` for each output, and two `fsync` calls for an index.

**Limits.** The wrong index is visible between its rename and the second check or the fence (`test_paused_job_shows_no_index_beside_a_later_output`), and stays if no host can reach the staging directory. On FUSE and 9p, a BAM of equal size
still counts as the job's own. Without `RENAME_NOREPLACE` and links, a late index can replace the later job's, and both are then gone.

**Test.** `test_index_belongs_to_the_later_commit`, `test_job_that_is_lost_after_a_rename_leaves_no_foreign_index` and `IndexPublicationTest.OtherOutputOfEqualSizeGetsNoIndex`.

**No fix is left while both jobs may commit,** since two names cannot change in one call. Another design admits one writer for each output, by a key in etcd, and refuses the second job. That refuses jobs that succeed today, and
a key fences neither a paused job's late rename nor a job of another pool. An index inside the output, or one link to a directory with both files, would be atomic, but is not what samtools expects.
