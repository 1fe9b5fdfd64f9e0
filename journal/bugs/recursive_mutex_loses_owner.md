# A clone with a new thread ID lost its locks

Found by testers (models), areas `clients` and `memory`: `recursive_mutex_loses_owner`, `single_thread_clone_loses_priority_inheriting_mutex`
and `clone_of_dlopen_constructor_hangs_at_exit`.

**Symptom.** An unlock gave `EPERM`, and the next lock blocked. A clone that was forked in a constructor of `dlopen` hung at its exit.

**Cause.** These locks record their owner's thread ID, and the clone of a single thread has a new one.

**Fix.** The parent redirects each module's imports of the lock functions. In a clone, the wrapper replaces a former ID of the main thread
in the lock before the call. The dynamic linker's mutexes are found in its data, and updated before `ff_fork` returns.
[The design](../fork-detection.md) has the other options.

**Cost.** After such a fork, each lock call of the parent and the clones passes through a test and a jump. An uncontended lock and unlock took 5.0, 3.7 and 6.5 ns
in a clone before the change, and 10.6, 5.8 and 9.9 ns after it. The builds alternated, at a load average of 140 on 32 cores.

**Open.** A lock keeps its former owner for a call through a pointer that was set at run time, or from a library that the clone has loaded, until another call has updated it
(`lock_pointer_keeps_former_owner.sh`, an expected failure). Finding such pointers or locks needs a search of all memory, and replacing the C library's own code would fail under `PR_SET_MDWE`. Neither was built.

**Test.** `tests/state/threads/owned_locks.c`, which failed on the old code.

**Review,** by a tester (a model). The first version redirected `pthread_cond_wait@GLIBC_2.2.5` to the current version, whose layout differs, so the parent
hung (`old_condition_version.c`). It also missed statically initialized function pointers (`owned_locks.c`). Both tests failed on that version.
