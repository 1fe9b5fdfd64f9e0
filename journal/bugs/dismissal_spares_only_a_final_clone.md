# The last clone that still claimed was dismissed

**Found by** a tester (a model), area `core`.

**Symptom.** A job failed with `-EHOSTDOWN` as soon as another fork was queued.

**Cause.** A connected clone that no longer claimed counted as the one that stays.

**Fix.** Only clones that hold or await a task count.

**Test.** `LastClaimingWorkerIsNotSurplus`. Seen to fail on the old code.
