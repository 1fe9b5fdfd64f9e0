# Jobs of two hosts overwrote each other's merged file

Found by a tester (a model) of commits, on GlusterFS and without any fault. The tester of jobs found the second symptom.

**Symptom.** Two jobs of a resident parent ended together in one directory. Both exited 0, and one merged file was gone without a `.stale` name.
Where two hosts do share a lock table, a paused controller made its successor fail with "another job is writing".

**Cause.** A lock on a directory stays within a host. The job tested for an earlier file, synchronized its own, and then renamed over whatever had appeared.

**Fix.** The rename itself never replaces: `RENAME_NOREPLACE`, or `link` and `unlink` where the server lacks that flag. On `EEXIST` the file in the way gets a
`.stale` name, and the rename is repeated. The lock is now only an early refusal, so a detached job takes none. A lock file was rejected: a lost host would leave it.

**Cost.** Two detached jobs of one host that write the same path both succeed, as those of two hosts do. The new file has the owner and mode of the earlier one.

**Failed attempt.** The earlier file was first renamed straight to its reserved `.stale` name. A controller that was stopped before that rename later moved its
successor's file, and a crash left the empty reservation. The earlier file now passes through a directory that is created before the commit and removed at the end.

**Tests.** `test_jobs_of_two_hosts_keep_each_others_merged_file`, and the paused controllers of `tests/jobs/test_file_publication.py`.
