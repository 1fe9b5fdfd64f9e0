# Sqlite reader copies served database

Found by a tester (a model), area `clients`.

**Symptom.** The recipe of docs/python.md connects in the initializer and only reads. On a served path, SQLite's open for writing copies the whole database to each host's disk. map then warns that only the clone has that file, and the clone archives it, although no byte has changed.

**Cause.** overlayfs copies a file at each open for writing, and each file in the upper layer counted as written.

**Fix.** The copy of a database with its original's size and modification time is not a written file, nor are the `-shm` file and an empty `-wal` file. So nothing is
archived or reported. The rule needs SQLite's header, because other programs can restore a modification time after a write.

**Test.** `test_database_is_a_written_file_only_after_a_write`.

The kernel still makes the copy: even with `metacopy`, it copies the data at such an open. `mode=ro` avoids that. `sqlite_reader_copies_served_database.sh` shows the copy, as an expected failure.
