# A clone could draw its parent's process ID

Found by a tester (a model), area `memory`: `clone_draws_parent_process_id.sh`.

**Symptom.** With `FF_FORK_CALLING_THREAD`, once in `kernel.pid_max` restores.

**Cause.** Only the thread IDs of the captured child were excluded.

**Fix.** The descriptor has the parent's ID, which is excluded too.

**Test.** `ProcessIdTest.DiffersFromThatOfTheCaptureChildsParent`, which the old code cannot compile.
