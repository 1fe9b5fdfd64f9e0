# Sqlite reader on parent host fails job

Found by a tester (a model), area `clients`.

**Symptom.** Items read a WAL database on a served path through the recipe of docs/python.md. After the fork, a process of the parent's host only reads it too. SQLite creates an empty -wal file for that, and every attempt fails. No row has changed.

**Cause.** Not located.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/sqlite_reader_on_parent_host_fails_job.sh`, an expected failure.
