# The tasks of a job read two versions of a file

Found by testers (models) of the stated limits and of files: `shared_file_change_mixes_output_across_hosts`,
`second_fork_misses_swapped_directory` and `detached_parent_ignores_changed_index`.

**Symptom.** A BLAST database was replaced while a clone's host was lost, or a directory was swapped before a daemon's restart. The job
succeeded with records of both versions. A detached parent combined its old index with a new companion file.

**Cause.** Only the memory of one worker held the versions, and the opens of static programs were not logged. A second capture has no record
of earlier renames. Nothing compared a shared file with a stored image's capture.

**Fix.** Each task's result lists the files that it has read, with their sizes, modification times and, where they are stable, inode
numbers. The controller compares them as it consumes the results, also those that a successor takes from the log. A host's own files are
compared only within its machine. For a stored image, a file that was updated after the capture fails the job.

**Test.** `test_shared_file_is_compared_across_hosts`, `test_served_file_is_compared_across_forks`,
`test_detached_parent_gets_no_later_shared_file`, `ReadFileVersionsTest`, and the new cases of
`test_shared_file_that_tasks_open_must_not_change`.

**Cost.** About 100 bytes in each result for each file. The tasks of a detached parent or job can no longer read a shared file that was
created or updated after the capture.

A swapped directory or link on a shared file system between two jobs of a detached parent was still missed, if its files are older than the
capture. The capture now [records versions](fast_server_clock_fails_detached_parent.md).

A reviewer (a model) found that the first rule took a new hard link and a later output in the same directory for a rename, which failed
every job of a detached parent. Now only equal times count as one, so the rename of an older file is missed once its directory changes
again. The same reviewer showed that the deletion of an optional shared file during a job [mixed its output](deleted_shared_file_mixes_output.md).
