# A clone's leader thread keeps its capabilities (fixed in part)

Found by a tester (a model), area `documented`: `leader_thread_keeps_capabilities`.

**Symptom.** After `capset` in the clone of a parent with one thread, `/proc/self/status` still shows all capabilities. `seccomp` without
`TSYNC` acts alike, by reading. The clone never has more than its parent had at the fork instant.

**Cause.** These calls affect one thread, and a clone has an added leader thread.

**Fix.** `libflockfork` exports `capset`. After it, or the same call through `syscall`, the main thread waits until the leader has copied
its capability sets.

**Open.** Inline system calls, and programs that load the library with `dlopen`, as Python does, bypass that. `seccomp` is not repeated,
because a second copy of the filter would fail a later `TSYNC`. A leader that drops its capabilities at once would make glibc's
`setuid` abort, since that must succeed in every thread.

**Tests.** `tests/state/dropped_capabilities.c` failed on the old code. `leader_thread_keeps_capabilities.sh`, in Python, is an expected failure.
