# First sqlite connect aborts clone

Found by a tester (a model), area `clients`.

**Symptom.** Another thread of the parent runs a query during Python's map. An item's own sqlite3.connect waits for a global mutex of SQLite, and the clone aborts in every attempt.

**Cause.** Not located.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/first_sqlite_connect_aborts_clone.sh`, an expected failure.
