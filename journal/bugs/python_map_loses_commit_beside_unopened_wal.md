# An item's SQLite commit was lost after a read through the parent's unused connection

Found by a tester (a model), area `rsqlite`.

**Symptom.** An item read through a WAL connection that the parent had not yet used, and then opened its own. Another process's `close` deleted the WAL, and the item's commit vanished without an error.

**Cause.** SQLite shares locks by inode. The item's connection relied on the inherited one's lock, which was on a copy of the file.

**Fix.** If the path names the parent's inode, a clone reopens such a connection's descriptor on it, so the lock is real. Separate locks would give one process two mappings of one WAL index, which SQLite cannot coordinate.

**Test.** `test_commit_of_an_item_survives_a_read_through_a_connection_without_an_open_wal` was seen to fail on the old code.

**Regression** (`python_imap_reads_live_wal_database_without_error`, found by a tester (a model), area `rfinal`). A reopened connection that keeps no lock read later commits without an error.
One with `immutable` or `nolock` now keeps its copy, and a changed database that has left WAL mode gives `ESTALE`. `test_sqlite_connection_without_a_lock_reads_no_later_commit` was seen to fail before.

**Open**, from the same tester: `python_imap_read_in_memory_fails_beside_journal`. The copy of a database in memory is not validated, so its journal is not hidden. No fix was built.
