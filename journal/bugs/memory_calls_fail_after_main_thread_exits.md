# Memory calls failed after a clone's main thread had exited

Found by a tester (a model), area `memory`.

**Symptom.** `MADV_FREE`, `MADV_WIPEONFORK` and a sparse `mremap` failed on inherited memory.

**Cause.** The wrappers read `/proc/self/maps`, which is then empty.

**Fix.** They read `/proc/thread-self/maps`.

**Test.** `tests/state/memory/advice_after_main_thread.c`, which failed on the old code.
