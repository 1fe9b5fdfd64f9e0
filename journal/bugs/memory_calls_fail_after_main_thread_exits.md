# Memory calls fail after main thread exits

Found by a tester (a model), area `memory`.

**Symptom.** After a clone's main thread has called pthread_exit, /proc/self/maps is empty. libflockfork then no longer makes MADV_FREE, MADV_WIPEONFORK and mremap across an untouched GiB work on inherited memory.

**Cause.** By reading, in `guest/own_mappings.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/memory_calls_fail_after_main_thread_exits.sh`, an expected failure.
