# A child handler stranded a mutex's waiter

Found by a tester (a model), area `memory`: `atfork_handler_strands_mutex_waiter.sh`.

**Symptom.** A thread of the clone blocked for ever.

**Cause.** It had blocked between the prepare handler and a child handler that initializes the mutex again.

**Fix.** After the handlers, the library wakes every thread that is in `futex`, so that it tests its lock again. Running
the handlers before the other threads are released would deadlock on a lock that one of them holds. A process that is
not dumpable cannot read the addresses unless it is root.

**Test.** `tests/state/reinitialized_mutex.c`. It failed on the old code.
