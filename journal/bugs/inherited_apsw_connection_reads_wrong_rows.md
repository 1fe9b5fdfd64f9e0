# An inherited APSW connection gave an item old rows

Found by a tester (a model), area `clients`: `inherited_apsw_connection_reads_wrong_rows`.

**Symptom.** An item's own `sqlite3` connection missed a commit of the parent.

**Cause.** SQLite shares a file's WAL index within a process, and only the connections of the module `sqlite3` were closed in a clone.

**Fix.** APSW's connections are treated alike. APSW raises no audit event, so its import and its `connection_hooks` close the inherited files.

**Test.** `test_own_connection_reads_current_rows_with_apsw` and `test_inherited_apsw_connection_raises`.

Not covered: a build of APSW that hides SQLite's symbols, where only the parent's connection raises, and connections of other native libraries.

A tester (a model), area `python`, found that an item's `close` reset the parent's write cursor and deleted its journal, and that a blob crashed the clone. Cursors and blobs are now detached too
(`test_items_leave_the_statements_of_apsw_intact`).
