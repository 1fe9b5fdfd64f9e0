# Single thread clone loses priority inheriting mutex

Found by a tester (a model), area `memory`.

**Symptom.** A parent with one thread holds a normal priority-inheriting mutex. Its clone gets a new thread ID, so pthread_mutex_unlock gives EPERM and the next lock blocks forever.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/single_thread_clone_loses_priority_inheriting_mutex.sh`, an expected failure.
