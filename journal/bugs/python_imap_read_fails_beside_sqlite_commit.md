# An item's read failed while the parent committed

Found by a tester (a model), area `clients`.

**Symptom.** A `SELECT` on the parent's SQLite connection raised `disk I/O error` when the parent committed each value of `imap`.

**Cause.** The clone's copy of the database does not show the parent's lock, so SQLite took the parent's current journal for a hot one, and failed to lock the copy for a rollback.

**Fix.** A clone hides the journal's path from the connection if its copy needs no journal: the captured child saw no active journal, and the copy has the size and the modification
time that the child saw before that.

**Cost.** One read of the journal for each database in each fork. If another thread or process writes the database during the capture, the copy
[may be torn](python_imap_reads_wrong_rows_from_sqlite_wal.md), and reads still raise that error.

**Test.** `test_sqlite_connection_ignores_the_journal_of_a_later_transaction` failed on the old code in its three cases. `test_sqlite_connection_does_not_read_a_partial_transaction`
covers a journal that the copy does need.
