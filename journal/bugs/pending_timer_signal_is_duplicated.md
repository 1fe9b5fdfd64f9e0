# A periodic timer's pending signal was queued twice

Found by a tester (a model), area `memory`: `pending_timer_signal_is_duplicated.sh`.

**Symptom.** The clone had two signals where the parent had one.

**Cause.** The copy of the signal did not belong to the new timer.

**Fix.** The timer is armed with its last expiration, so that it queues the signal itself. A timer on a CPU clock still
gets the copy.

**Test.** `tests/state/pending_timer_signal.c`. It failed on the old code.
