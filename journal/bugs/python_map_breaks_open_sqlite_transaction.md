# Items broke the parent's open SQLite transaction

Found by a tester (a model), area `clients`.

**Symptom.** With over 2 MB of pending rows, an item's `SELECT` raised. Its `CREATE TABLE` was lost without an error. Its failed `UPDATE` deleted
the parent's rollback journal on a shared file system, and the parent's commit raised.

**Cause.** The clone continued the transaction: it spilled dirty pages to a detached descriptor, and rolled back after that error. The check
for lost writes saw only `total_changes`.

**Fix.** A clone makes each connection with a write transaction read-only, denies transaction statements and stops the spilling. `cache_spill=0` was
tried first, and has no effect within a transaction.

**Cost.** Items cannot write temporary tables through such a connection, and its own authorizer is replaced in the clone. A write raises
SQLite's error instead of `OSError`, so two cases of `test_write_into_the_buffer_of_a_library_fails` now let the item start the transaction.

**Test.** `test_items_leave_an_open_sqlite_transaction_intact`, seen to fail on the old code.

**Review** by a tester (a model), area `rmap`. The authorizer that denied transaction statements replaced the program's, so an item read a masked column
(`python_map_drops_sqlite_authorizer`), and `close` rolled back past it (`python_map_close_deletes_sqlite_journal`). The authorizer is gone again. Instead, the
clone replaces the `unlink` of SQLite's VFS, and skips the parent's journals. The test has both cases, and was seen to fail with the authorizer.

That callback needed the GIL under the connection's mutex, and deadlocked threads that shared any connection (`sqlite_unlink_callback_deadlocks_threads`, area `rlast`).
It is gone too: the clone now changes the last byte of the journals' paths in its own memory. `test_threads_can_commit_beside_an_open_sqlite_transaction` was seen to fail before.

With those paths, a rollback in a clone left half of a large transaction, which later items read without an error (`python_map_reads_torn_sqlite_database`, area `rfinal`).
A task now fails once the transaction has ended, and the first test requires that of a rollback again.

**Open**, and a regression: `PRAGMA query_only` expires running statements, so an item that continues the parent's cursor over a compound query raises
(`python_map_aborts_open_sqlite_cursor`). That error was kept, since the pragma prevents a silent loss.
