# Timerfd expiring in pause is lost

Found by a tester (a model), area `memory`.

**Symptom.** A one-shot timerfd expires just as the capture reads it. The clone gets a disarmed timer with a count of 0, so a read blocks forever. The many timers only make that instant likely.

**Cause.** By reading, in `checkpoint/files/file_capture.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/timerfd_expiring_in_pause_is_lost.sh`, an expected failure.
