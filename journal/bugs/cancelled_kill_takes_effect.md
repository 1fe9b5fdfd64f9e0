# A cancelled ff_kill_clones killed the clones

Found by a tester (a model), area `core`: `cancelled_kill_takes_effect.sh`.

**Symptom.** `pthread_cancel` ended a thread inside `ff_kill_clones` or `ff_read_result`, and the kill took effect.

**Cause.** Every call that may be repeated was a cancellation point, as was the pause between the attempts of any call.

**Fix.** Of these calls, only receives, barriers and joins can be cancelled, as the header says.

**Test.** `tests/state/pending_cancellation.c`. It failed on the old code.
