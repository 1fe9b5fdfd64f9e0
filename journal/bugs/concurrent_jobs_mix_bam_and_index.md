# Two jobs with one output file left one's BAM beside the other's index

Suspected by a tester (a model) of jobs. A developer (a model) reproduced it by stopping a job before each rename.

**Symptom.** Both jobs exit 0. The BAM is the later job's, and `.bai` the earlier one's, so a region query gives wrong records or an error.

**Cause.** The index is renamed after the BAM, with an `fsync` of the directory in between, and nothing tied the two. A job also listed the old indexes only before its own rename.

**Fix.** The index is renamed only while the output is the job's own, and replaces no file. The job then checks the output again, and withdraws its index if that has been replaced. After its rename, a job removes
a `.bai` or `.csi` that is older than that rename. Each removal first renames the index and checks again, so that it can put back a later job's.

A reviewer (a model) showed that a single job lost its index on a mount whose rename copies the file. A file of the same size directly after the rename now counts as the job's own
(`IndexPublicationTest.RenameThatCopiesTheOutputKeepsItsIndex`).

A lock was rejected: a paused host would keep it, and on NFS it can be local to a host.

**Cost.** About five `statx` calls for each output.

**Limits.** The wrong index is visible between its rename and the second check, and stays if that job's host is lost then. Without `RENAME_NOREPLACE` and links, a late index can replace the later job's, and both are then gone.

**Test.** `test_index_belongs_to_the_later_commit`.
