# An item returned a torn sum and closed the SQLite connection

Found by a tester (a model), area `clients`.

**Symptom.** Within the parent's spilled write transaction, an item rolled back, read and closed the connection. `map` returned 51812; the committed sum was 30000 and the parent's 60000.

**Cause.** The [check for an ended transaction](python_map_breaks_open_sqlite_transaction.md) ran a statement and ignored the error of a closed connection. Its result was also
dropped if a later item of the task had raised, so `imap` yielded the torn value.

**Fix.** The check runs no statement, takes a closed connection for an ended transaction, and discards all values of the task.

**Cost.** An item that only closes such a connection fails too, because nothing shows whether it has read after a rollback.
`test_items_leave_an_open_sqlite_transaction_intact` now requires that error.

**Test.** `test_read_after_the_rollback_of_an_sqlite_transaction_fails` failed on the old code in both cases.
