# An item read another table's rows from a WAL database

Found by a tester (a model), area `clients`.

**Symptom.** The parent had a WAL database open and committed while it iterated over `imap`. About 970 of 2,000 items, each with its own connection, got a row of
another table without an error.

**Cause.** SQLite shares locks and the WAL index among a process's connections to one inode. The new connection used the index of the fork instant with the current
WAL, which the parent had restarted. Tests showed three more forms of that mixture:

- A new connection took no lock if the parent had a read lock at the fork instant, and read beside an exclusive transaction.
- A connection of the parent that had run no query opened the current WAL beside its copy of the database.
- The copy of a database held another process's partial transaction, which an item read once the journal was gone: in 29 of 60 calls beside a continuous writer.

**Fix.** The captured child clears the device and inode numbers in SQLite's `unixInodeInfo`, after comparing them with `fstat`. A new connection then is like that of another
process. A task that has used or closed a connection without an open WAL fails with `ESTALE` if the database's size or modification time has changed; so does a change of the WAL
if another connection had its index open. A connection to a database with another process's active journal gets an invalid descriptor. That alone left 19 of 60 torn reads, so the same applies
if the copy's size or modification time differs from what the child saw.

**Cost.** A few calls for each connection in each fork, and one or two `stat` calls per task for a connection without an open WAL; the time was not measured. These errors can replace right rows.
 An item's own connection can now delay the parent's commit or checkpoint.

**Tests.** `test_own_sqlite_connection_reads_a_restarted_wal`, `test_own_sqlite_connection_takes_its_own_lock`, `test_sqlite_connection_without_an_open_wal_detects_a_change`,
`test_sqlite_connection_does_not_read_a_partial_transaction` and `test_sqlite_connection_does_not_read_a_write_during_the_capture` failed on the old code.

**Limits.** Only connections of the module `sqlite3` are covered, except one that another thread is closing, or with Python 3.10 using. A write
[during the capture](python_map_reads_sqlite_write_during_copy.md) that changes neither the size nor the timestamp is not detected. WAL mode across machines is unsupported by SQLite, and was not tested.

**Regressions**, found by a tester (a model), area `rsqlite`:

- `python_map_fails_sqlite_in_memory_file`. The copy of a database in `/dev/shm`, or of an unlinked one, has no modification time, so every read failed. Such a copy is no longer validated, and so has no protection from a concurrent writer.
- `python_map_reports_change_of_absent_wal_database`. A host's own copy of an unchanged WAL database gave `ESTALE`. If the WAL is empty at the fork and after the task, the file need only be unchanged since the clone's start.
  A first repair, for an absent path, missed the case.
- `python_map_fails_sqlite_read_beside_small_commits`, kept as an expected failure. Beside 1 to 4 commits per second, 10 of 100 calls raise `disk I/O error`; the old code got those right, but read torn rows beside large transactions.

Both cases of `test_sqlite_connection_is_readable_if_its_path_names_a_copy`, or their first form with an unlinked file, were seen to fail before the repairs.

**Replaced.** Items can [no longer use](../sqlite-connections.md) the parent's connection, and this mechanism is deleted.
