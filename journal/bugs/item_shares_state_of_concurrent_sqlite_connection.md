# An item's SQLite connection shared the state of another thread's

Found by a developer (a model), who checked the fix of [the VFS's mutex](first_sqlite_connect_aborts_clone.md) with one file for the thread and the items.

**Symptom.** While another thread opened, queried and closed a WAL database, 3 of 9 jobs that connected to it aborted. If that thread connected during the call, the item missed a later commit, without an error.

**Cause.** SQLite keeps one record for each inode, with its locks, its WAL index and their mutexes. A clone removed that record by closing the parent's files. That needs the mutexes, which an absent thread can hold,
and it missed a connection that was opened after the search.

**Fix.** If the parent has other Python threads, a clone replaces SQLite's `stat` and `fstat` by functions of `libflockfork` that report another device number. New connections then match no inherited record,
and the parent's files stay open. All of 40 such jobs then returned their row.

**Limit.** A module that hides SQLite's symbols is not covered.

**Test.** `test_item_reads_current_rows_beside_a_connection_that_opens_during_the_call`, which failed on the old code.
