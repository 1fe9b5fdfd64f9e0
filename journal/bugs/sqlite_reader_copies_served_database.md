# Sqlite reader copies served database

Found by a tester (a model), area `clients`.

**Symptom.** The recipe of docs/python.md connects in the initializer and only reads. On a served path, SQLite's open for writing copies the whole database to each host's disk. map then warns that only the clone has that file, and the clone archives it, although no byte has changed.

**Cause.** By reading, in `cluster/files/written_files.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/sqlite_reader_copies_served_database.sh`, an expected failure.
