# A deleted write-ahead log hides its commits

Found by a reviewer (a model). It is open.

**Symptom.** A served SQLite database has commits in its `-wal` file, which is deleted by hand after the fork. A clone reads the database without them, and commits.

**Cause.** An absent `-wal` file of an unchanged database counts as disposable, because the last reader deletes an empty one.

**Not built.** The watch for deletions sees the name, but not the size, so a failure would also hit each clone whose parent closes a database that it has only read.

**Left to try.** Recording the size of each `-wal` file that the parent has open at the fork would cover that parent's own databases.

**Test.** The known issue of this name.
