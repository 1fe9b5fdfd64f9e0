# The parent's SQLite connections in Python's `map`

## Problem

0.5.0 let an item read through the parent's connection. That took 344 lines, which mirrored SQLite's private `unixFile` and `unixInodeInfo`, rewrote its
path strings and inferred from a journal file whether the copied database was committed. Ten entries in `bugs/` came from it, four issues were open, and
a writer [without a journal](bugs/python_map_reads_uncommitted_rows_without_journal_file.md) defeated the inference. SQLite itself forbids a connection across a fork.

## Decision

An inherited connection to a file raises, and `initializer` is the place to connect. Three things must still hold.

**Every use raises**, also through a cursor, a blob or a method that the parent has bound.

| Option | Verdict, by reasoning unless it was chosen |
|---|---|
| An authorizer, a progress handler or `sqlite3_interrupt` | The first two take the connection's mutex, which an absent thread can hold. An interrupt ends with the next statement |
| Replace the methods of the type | Misses bound methods and iteration |
| Revoke the descriptor | Cached pages still answer |
| Set the connection object's handle to null | Chosen. Every method checks it. It is the object's first field, which is the one private fact left |

**The parent's transaction stays intact.** `sqlite3_close` would roll back and delete the journal, checkpoint the WAL, or remove a dotfile lock. The reset of
an active statement or blob can commit. So a clone never closes the connection, and keeps its cursors, blobs and statement cache alive.

**An item's own connection is independent.** SQLite shares locks and the WAL index among a process's open files of one inode. With the parent's file still open, a new
connection takes no lock, or reads the current WAL through the index of the fork instant. I had expected that refusing the inherited connection would be enough.

| Option | Verdict |
|---|---|
| Clear the key in `unixInodeInfo`, as 0.5.0 did | Needs the private structures |
| Override `fstat` with `xSetSystemCall`, and report another device | A Python callback needs the GIL inside SQLite's mutex. A native one puts SQLite's concerns into `libflockfork`. It is [used beside other threads](bugs/item_shares_state_of_concurrent_sqlite_connection.md) |
| Call `xShmUnmap` and `xClose` of the public `sqlite3_file` | Chosen. That drops the shared state without a rollback or checkpoint |

Those two methods take global mutexes, which a thread such as IPython's history writer can hold at the fork. An audit hook therefore calls them
at the clone's first `sqlite3.connect`, which needs such mutexes anyway. A job that does not use SQLite never waits for them. The hook costs a Python call for each audited event,
only in clones that have inherited such a connection; its time was not measured.

## Limits

Other bindings than `sqlite3` and APSW are not covered, nor is an item's use of a connection that another thread opens during the call. Only Python 3.11 with SQLite 3.40 was tested.
