# A deleted write-ahead log hid its commits

Found by a reviewer (a model).

**Symptom.** A served SQLite database had commits in its `-wal` file, which was deleted by hand after the fork. A clone read the database without them, and committed. A rename or a truncation of the log did the same.

**Cause.** An absent or empty `-wal` file of an unchanged database counted as disposable, because the last reader deletes an empty one.

**Fix.** SQLite closes the log and then deletes it, in one thread, and `rm` does not open it. So the watch for deletions also gets `FAN_CLOSE_WRITE`, and any other removal of a log of the fork instant fails its lookup. So does an old, empty log with a new modification time.
No watch covers a nested fork. Its snapshot of the upper layer records whether the log has frames that no checkpoint has copied, from the `-shm` file.

**Test.** `test_lost_database_log_hides_no_commit` and `test_nested_clone_fails_only_for_a_deleted_log_with_commits`, seen to fail on the old code. `test_database_log_that_sqlite_has_deleted_fails_no_clone` and `test_parent_that_closes_its_database_fails_no_item` cover ordinary work.

**Cost.** While a watch exists, each close of a file that is open for writing is an event on that host. Its cost is not measured. The lookup also fails for a log without commits that is deleted by hand, that `wal_checkpoint(TRUNCATE)` has emptied,
or that SQLite deletes while a forked child has its descriptor, since only the last close is reported.

**Open** (`closed_wal_file_hides_commits.sh`) if the deleting thread has itself closed the log. The events are then those of SQLite's own deletion, and the file's size is gone with it.

**Also seen, and open.** A Python parent updated and checkpointed a database, called `imap`, and closed the database after the first item. A later item then failed on the `-wal` file, with and without this fix.
