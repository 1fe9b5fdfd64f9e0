# A resident parent missed commits to SQLite, and edits behind bytecode

Found by a tester (a model) of the operator's tools.

## Symptom

Jobs exited with status 0 and old values after another process had:

1. updated an SQLite database while the parent was loading;
2. committed to a database in WAL mode, and kept its connection;
3. edited a Python module that the parent had imported from its `.pyc` file.

## Cause

1. SQLite opens with `O_RDWR`. That counted as the program's own change, so the version at the fork point was adopted.
2. The commit is only in `DATABASE-wal`, which did not exist when the parent opened it.
3. Python only calls `stat` on the source.

## Fix

The shim logs an open with SQLite's flags separately, and the first `pwrite` to such a file. If the file has SQLite's header, only a `pwrite` or a rollback
journal makes it the program's own change. `serve` reads the header, since closing a second descriptor would release the program's POSIX locks.

A write-ahead log has changed if it is not empty and has another size or modification time. Its change time is useless, because each reader that is root calls `fchown`.
The last connection copies the log into the database even if it has only read, so only a write to the log counts as an own commit. The `-shm` file is ignored.

Opening `__pycache__/NAME.*.pyc` also logs `NAME.py`.

Other files that are open for writing have [a fix of their own](writable_file_changes_during_load.md).

## Cost

Two system calls for each `pwrite` before the fork point of an attached parent that has opened a database, and one more file to check for each Python module.

## Tests

`tests/map/test_resident_databases.py`.
