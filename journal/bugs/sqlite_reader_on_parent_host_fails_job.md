# Sqlite reader on parent host fails job

Found by a tester (a model), area `clients`.

**Symptom.** Items read a WAL database on a served path through the recipe of docs/python.md. After the fork, a process of the parent's host only reads it too. SQLite creates an empty -wal file for that, and every attempt fails. No row has changed.

**Cause.** The `-wal` and `-shm` files counted as changed since the fork.

**Fix.** Beside a file with SQLite's header, in a directory that the parent may write, a clone sees no `-shm` file, and no `-wal` file that is empty or was created
after the fork. SQLite creates both again. The database must be unchanged at that moment.

The first version lacked that condition, on the wrong guess that a checkpoint would fail the attempt at the database itself. A reviewer (a model) got a row from before a commit,
because the database's blocks were already cached (`test_checkpoint_after_the_fork_hides_no_commit`).

**Test.** `test_reader_of_a_database_on_the_parent_host_fails_no_item`.

A log with commits from before the fork still counts as changed once root opens the database, because SQLite then calls `fchown` on it.
