# Fork beside dlopen ignores timeout

Found by a tester (a model), area `memory`.

**Symptom.** While another thread runs a slow constructor in dlopen, ff_fork waits for the dynamic linker's lock before it starts its timeout. With timeout_ms=2000 it returns after 10 s.

**Cause.** By reading, in `guest/random_generators.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/fork_beside_dlopen_ignores_timeout.sh`, an expected failure.
