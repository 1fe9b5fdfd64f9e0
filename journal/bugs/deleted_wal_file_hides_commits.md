# A deleted write-ahead log hides its commits

Found by a reviewer (a model). It is fixed for nested forks, and otherwise open: `deleted_wal_file_hides_commits.sh`.

**Symptom.** A served SQLite database has commits in its `-wal` file, which is deleted by hand after the fork. A clone reads the database without them, and commits. A rename or a truncation of the log does the same.

**Cause.** An absent or empty `-wal` file of an unchanged database counts as disposable, because the last reader deletes an empty one.

**Fix for nested forks.** The snapshot of the upper layer records whether the log has frames that no checkpoint has copied, from the `-shm` file.
`test_nested_clone_fails_only_for_a_deleted_log_with_commits` fails on the old code (seen).

**An attempt, undone (e54f5a29).** SQLite closes the log and then deletes it, in one thread, and `rm` does not open it. So the watch for deletions also got `FAN_CLOSE_WRITE`, and any other removal failed the lookup.
That fixed the script, but a reviewer found two regressions:

| Load | Effect |
|---|---|
| Four unrelated processes rewrite small files on tmpfs while a fork exists | Another `ff_fork` on that host times out, and each write takes 45 instead of 5 µs |
| A program only reads a database, starts a `multiprocessing.Pool`, and closes the database after the fork | The clone fails, since only the last close is reported |

Both need only plain use, while the bug needs a deletion that also destroys those commits for every other reader.

**Left to try.** Recording the size of each `-wal` file that the parent has open at the fork would cover that parent's own databases.

**Also seen, and open.** A Python parent updated and checkpointed a database, called `imap`, and closed the database after the first item. A later item then failed on the `-wal` file.

**Why that was not tried.** It leaves the databases of other processes, and those that the parent has closed. For them no fix is left: the deleted log's size is gone when the event arrives, and SQLite's own deletion of an empty log gives the same event.
A snapshot of the file system would help. Failing for every removed log is sound, but fails a clone whenever the last reader of a database closes it.
