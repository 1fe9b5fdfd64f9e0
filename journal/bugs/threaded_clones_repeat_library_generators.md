# Threaded clones repeat library generators

Found by a tester (a model), area `clients`.

**Symptom.** # a parent with a second thread forks three clones, which draw equal bytes from generators that are safe after fork(2).

**Cause.** By reading, in `guest/clone_model.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/threaded_clones_repeat_library_generators.sh`, an expected failure.
