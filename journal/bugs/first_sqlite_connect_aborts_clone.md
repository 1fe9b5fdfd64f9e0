# An item's first SQLite connection aborted its clone

Found by a tester (a model), area `clients`.

**Symptom.** Another thread of the parent runs a query during Python's `map`. An item's own `sqlite3.connect` waits, and the deadlock detector aborts the clone in every attempt.

**Cause.** SQLite takes a global mutex at each allocation and has no fork handler, so the clone inherits it from a thread that it lacks.

**Fix.** A clone releases the mutexes of the allocator's counters, of the random generator and of the global lists. Their data is usable after any instruction.

**Test.** `test_item_connects_although_another_thread_held_a_global_mutex`.

## The mutex of the VFS

**Symptom** (`sqlite_connect_beside_open_aborts_clone`). The same, if another thread was opening or closing a file.

| Option | Verdict |
|---|---|
| Release that mutex too | Not built. The absent thread can have published a WAL index that it has not initialized, and an item could then read wrong rows |
| Hold it across `os.fork` | Not built. Python's fork hooks then run under it. They can finalize a connection, or pass the GIL to a thread that waits for the mutex |
| **Hold it in a `pthread_atfork` handler of `libflockfork`** | Chosen. That runs after the interpreter's hooks, and only in the `fork(2)` of `FF_FORK_CALLING_THREAD` |

The handler polls for at most 1 s, since the owner may wait for a lock that another prepare handler has taken. After that time, and with a module that hides SQLite's symbols, the clone still aborts.

**Cost.** The call waits for an open or close that is in progress.

**Test.** `test_item_opens_a_file_although_another_thread_was_opening_one`, which failed on the old code.
