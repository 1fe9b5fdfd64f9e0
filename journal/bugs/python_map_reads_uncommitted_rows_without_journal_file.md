# An item read another process's uncommitted rows

Found by a tester (a model).

**Symptom.** Beside a writer with `journal_mode=MEMORY`, an item saw 8,276 uncommitted rows through the parent's connection. A plain run gets "database is locked".

**Cause.** The clone locked its own copy of the database, and took the absence of a journal file to mean that the copy was committed.

**Fix.** The [inherited connection raises](../sqlite-connections.md). That also ends the `disk I/O error` beside small commits, the aborted cursor and the torn reads in `/dev/shm`.

**Test.** `test_uncommitted_rows_of_a_writer_without_a_journal_are_not_read` fails on 0.5.0.
