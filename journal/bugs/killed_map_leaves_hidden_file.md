# Jobs left temporary files

Found by the review of the documents of 0.4.0.

**Symptom.** `.flockfork-map-*` and the socket's directory stayed after SIGKILL, and a task's temporary files after its
run had failed or was ended.

**Cause.** The process that would delete them was dead.

**Fix.** A detached process deletes the command's files when its socket closes. `O_TMPFILE` covers neither NFS nor
directories. The daemon deletes the temporary entries of a further process that fails, with its creator's credentials.

Still open: what the program creates before its fork point. A failed job kills it, and nothing tells these files from
ones that should stay.

**Test.** `test_killed_job_leaves_no_files`, `test_unsuccessful_run_leaves_no_temporary_files`. Seen to fail on the old
code. The remainder is `failed_job_leaves_files_of_parent`.

The first version deleted whole directories, which could take another program's files from a `/tmp/USER` that the task had
created. Now only the paths that the task has written are deleted:
`test_failed_run_keeps_a_foreign_file_in_its_temporary_directory`.

Two fixes of the remainder were considered and not built. SIGTERM before SIGKILL would run a script's `trap`, but a
handler that does not exit lets the script continue as if the aligner had ended. Deleting what the parent has created with
`mkdtemp` would also delete directories that a plain run keeps. Nor was a third: to release the parent with an error from its read, which would run the program's own handlers. But a program that ignores the error
would go on with no reads, and its wrapper with it, which is how [an input was lost](failed_job_deletes_input.md).
