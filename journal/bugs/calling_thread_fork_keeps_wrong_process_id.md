# Two flags together gave all clones the ID of a temporary child

Found by a tester (a model), area `memory`.

**Symptom.** With `FF_FORK_CALLING_THREAD | FF_FORK_KEEP_PROCESS_ID`, the clones had one ID that was not the parent's, lost their locks and ran no handler.

**Cause.** They kept the ID of the captured `fork(2)` child.

**Fix.** The call fails with `-EINVAL`. That child has already lost the ID and the locks, so no clone could have them.

**Test.** `tests/state/threads/owned_locks.c`. The old code accepted the flags, as the tester's script showed.
