# A clone's leader thread keeps its capabilities (open)

Found by a tester (a model), area `documented`: `leader_thread_keeps_capabilities`.

**Symptom.** After `capset` in the clone of a parent with one thread, `/proc/self/status` still shows all capabilities. `seccomp` without
`TSYNC` acts alike, by reading. The clone never has more than its parent had at the fork instant.

**Cause.** These calls affect one thread, and a clone has an added leader thread.

**Fix.** None was built. `libflockfork` could wrap the calls and have the leader repeat them, as glibc does for `setuid`. Raw system calls,
and programs that load the library with `dlopen`, would bypass that. A leader that drops its capabilities at once would make glibc's
`setuid` abort, since that must succeed in every thread.

**Test.** `tests/known_bugs/scripts/leader_thread_keeps_capabilities.sh` exits 1, and its control 0.
