# An item reads another process's partial SQLite transaction

Found by a developer (a model), while checking [a related fix](python_imap_reads_wrong_rows_from_sqlite_wal.md). Open.

**Symptom.** Beside a process that spills and commits a transaction about every 50 ms, an item read rows of two states through the parent's connection, in 29 of 60 calls of `map`.
With the writer in WAL mode, and the attempts below, all 60 were right.

**Attempts**, both kept. Reads fail if the captured child sees an active journal, which left 19 of 60. They also fail if the copy's size or modification time differs from what the child saw, which left 3 of 60.

**Cause** of the rest, from the code. `FileCapture::DescribeRegularFile` records the modification time from before the copy, so a write that starts in between has the old time.

**Left to do.** Record the time in `FileCapture::AddCopiedFiles`, after the copies are stable.

**Test.** `tests/known_bugs/scripts/python_map_reads_sqlite_write_during_copy.sh`.
