# Prepare only fork handler is skipped

Found by a tester (a model), area `memory`.

**Symptom.** A clone with a new process ID skips each pthread_atfork entry that has no child handler. A generator that reseeds after its prepare handler has run is safe after fork(2), but repeats in clones.

**Cause.** By reading, in `guest/fork_handlers.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/prepare_only_fork_handler_is_skipped.sh`, an expected failure.
