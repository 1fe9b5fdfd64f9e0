# An item removed the parent's SQLite lock

Found by a tester (a model), area `rfinal`.

**Symptom.** With `vfs=unix-dotfile` on a shared file system, the parent's `DATABASE.lock` vanished during its transaction when an item of Python's `map` ended that
transaction. Another process could then write. An open cursor of the parent was enough, and the item then got no error.

**Cause.** That VFS locks with `mkdir` and unlocks with `rmdir`. The clone's memory says that it holds the lock.

**Fix.** For each database that is locked at the fork instant, the captured child empties the lock's path in its own memory. The path is a private member of SQLite's `unixFile`,
so the child first checks the VFS and that the string is the database's path with `.lock`. An unlocked database is unchanged, and items lock it as usual.

**Cost.** A few calls into SQLite for each connection, in each fork.

**Test.** `test_items_leave_the_dotfile_lock_of_sqlite_intact` failed on the old code in its four cases.

**Limits.** Only connections of the module `sqlite3` are covered, from SQLite 3.32 on, and attached databases from 3.39 on.
