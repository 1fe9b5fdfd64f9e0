# An item's first SQLite connection aborted its clone

Found by a tester (a model), area `clients`.

**Symptom.** Another thread of the parent runs a query during Python's `map`. An item's own `sqlite3.connect` waits, and the deadlock detector aborts the clone in every attempt.

**Cause.** SQLite takes a global mutex at each allocation and has no fork handler, so the clone inherits it from a thread that it lacks.

**Fix.** A clone releases the mutexes of the allocator's counters, of the random generator and of the global lists. Their data is usable after any instruction.

**Test.** `test_item_connects_although_another_thread_held_a_global_mutex`.

**Open.** The mutex of the VFS, which a thread holds while it opens or closes a file: `tests/known_bugs/processes/sqlite_connect_beside_open_aborts_clone.sh`, an expected failure.

| Option, by reading | Verdict |
|---|---|
| Release that mutex too | The absent thread can have published a WAL index that it has not initialized, and an item could then read wrong rows. An abort is safer |
| Hold it across the fork | Python's fork hooks then run under it. They can finalize a connection, or pass the GIL to a thread that waits for the mutex |
| Fork again if the child finds it held | Not built. The library has already received the child's process ID by then |
