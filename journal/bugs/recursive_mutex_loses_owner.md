# Recursive mutex loses owner

Found by a tester (a model), area `clients`.

**Symptom.** A parent with one thread holds a recursive mutex across ff_fork. In its clone, the unlock gives EPERM and the mutex stays locked.

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/recursive_mutex_loses_owner.sh`, an expected failure.
