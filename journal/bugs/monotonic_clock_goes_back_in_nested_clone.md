# Monotonic clock goes back in nested clone

Found by a tester (a model), area `memory`.

**Symptom.** A clone forks while another thread is inside the vDSO's clock_gettime. In the nested clone, that call adds the new time namespace's offset to the old host time, so CLOCK_MONOTONIC goes back.

**Cause.** By reading, in `checkpoint/threads/vdso_capture.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/monotonic_clock_goes_back_in_nested_clone.sh`, an expected failure.
