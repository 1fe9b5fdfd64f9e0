# A clone missed a file that its parent had deleted or emptied

Found by a tester (a model) of the stated limits.

**Symptom.** The parent deleted or emptied one of three files after the fork. The clone's `glob` or `tar` gave the other two, and it
committed.

**Cause.** A listing showed the directory as it was at its first use, and `tar` does not open an empty file.

**Fix.** `RemovalWatch` gets the creations and deletions of the local file systems from fanotify. A name whose first event is a removal
stays in the listing, and its lookup fails the attempt. So does the lookup of an empty file that is older than the fork and was written
since.

**Test.** `test_listing_lacks_no_file_of_the_fork_instant`, and `test_temporary_files_of_the_parent_stay_absent` for ordinary work.

**Cost.** While a host serves a fork's files, each creation and deletion on it is an event for the daemon, and the fork keeps up to 32 MiB
of them. The watch therefore starts at the first query, unless [that can come late](deletion_before_first_clone_is_absent.md). A clone that looks up an empty file which the parent has touched
now fails.

Timestamps cannot replace the watch: a directory whose last change was a removal may only have had a temporary file. So deletions stay
unnoticed [on file servers](file_server_hides_deletion_and_rename.md), and for stored images outside [their listings](old_disk_serves_old_file_to_tasks.md).

A reviewer (a model) found that the first fix failed `find` and `os.walk` in a directory that had lost any name, such as another job's
staging file, and the test for a lock file that the parent had reopened. A removed name now keeps its type, so a walk needs no lookup, and
locks and staging files are exempt (`test_removed_logs_and_reopened_locks_fail_no_directory_walk`).

Another reviewer (a model) found that [a deleted log still failed a Python import](deleted_log_fails_python_import.md).
