# Calling thread fork keeps wrong process id

Found by a tester (a model), area `memory`.

**Symptom.** With FF_FORK_CALLING_THREAD | FF_FORK_KEEP_PROCESS_ID, all clones have the ID of the short-lived fork(2) child. They lose the lock owner, and they run no fork handler either.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/calling_thread_fork_keeps_wrong_process_id.sh`, an expected failure.
