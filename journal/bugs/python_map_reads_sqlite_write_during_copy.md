# An item reads another process's partial SQLite transaction

Found by a developer (a model), while checking [a related fix](python_imap_reads_wrong_rows_from_sqlite_wal.md).

**Symptom.** Beside a process that spills and commits a transaction about every 50 ms, an item read rows of two states through the parent's connection, in 29 of 60 calls of `map`.
With the writer in WAL mode, and the attempts below, all 60 were right.

**Attempts**, both kept. Reads fail if the captured child sees an active journal, which left 19 of 60. They also fail if the copy's size or modification time differs from what the child saw, which left 3 of 60.

**Cause** of the rest. `FileCapture::DescribeRegularFile` recorded the modification time from before the copy, so a write that started in between had the old time.

**Fix.** `FileCapture::AddCopiedFiles` records the time after the copies are stable. That left 0 of 300.

**Cost.** One `fstat` for each copied file. The time can be that of a write just after the copy.

**Test.** `test_sqlite_connection_reads_no_torn_rows_beside_a_writer`, which depends on a race to show the bug.
