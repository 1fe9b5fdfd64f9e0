# A resident parent missed a change of a file that it had opened for writing

Found by a model that read [the fix for SQLite](resident_parent_misses_database_commit.md), and then shown by a script.

**Symptom.** A program read its table with mode `r+`. Another process rewrote it before the fork point, and jobs succeeded with the old contents.

**Cause.** An open for writing counted as the program's own change, so the version at the fork point was adopted.

**Fix.** For an existing file, the shim logs the change only when the descriptor is used for one: by the functions of `write_interposers.cc`, a writable shared mapping, `fdopen`, a duplicate on a standard stream, or its
inheritance by another program. glibc's writes of a stream cannot be interposed, but advance its `_cur_column`. The open of a stream is a change unless its `fclose` finds that field untouched.

**Test.** `tests/map/test_resident_writable_files.py`. The four cases of another process's change failed on the old code. `test_own_writes_do_not_count` has 26 ways to write.

A reviewer (a model) found that the first fix refused a parent whose open had copied a file of an overlay's lower layer. An open that itself gives the file another version
now counts as the program's change, also that of SQLite, which was refused before too (`test_copy_by_an_overlay_does_not_count`). The same reviewer found three own writes that went unseen: a multiple of 64 KiB, at which the column wraps, before a `rewind`;
`mprotect` on a read-only mapping; and an open that gets descriptor 2. The first and the last are cases of `test_own_writes_do_not_count`.
The repair for `mprotect` took every shared mapping for a write. Another reviewer showed that it then hid a foreign change of a file that is only read, so it was undone, and such a parent's jobs are refused.

**Cost.** One `fstat` for each write before the fork point, once such a file was opened. A program that changes a file that it has read only through io_uring, POSIX AIO, `dprintf` or a raw system call
now gets its jobs refused, as if another process had.

**Open** for a file that the program may have written too, which includes the uses above, a stream that is open at the fork point, `O_NOFOLLOW` and a helper without the shim: `written_file_changes_during_load.sh`.
A version does not name its writer. fanotify does, but only to root, and not for another client of a file server.

One design is left, and was not built: the shim could record the version before and after each write of its own, and take any other version for a foreign change. It would refuse a program that also writes
the file in a way that the shim does not see, and one whose file server sets the time when it later receives the write.

A smaller fix is left too, and was not tried: adopt the version at the program's last `close` of the file instead of that at the fork point. That covers the script, but not a change between the program's read and its close.
It must follow each duplicate and inherited descriptor, or it refuses a parent whose child writes later. A private copy of the file for the loading program, as a task has, would make every change of the original a foreign one.
