# A timerfd expired before its deadline

Found by a tester (a model), area `memory`: `timerfd_expires_early.sh`.

**Symptom.** By the length of the pause.

**Cause.** The clocks were read before the copies, and the remaining time after them.

**Fix.** The descriptor's clocks are advanced to the end of the copies. A POSIX or interval timer, which is read before
them, is late by that time instead.

**Test.** `tests/state/timerfd_deadline.c`. It failed on the old code.
