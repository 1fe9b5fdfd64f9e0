# A standalone queue blocks an owner that never receives (open)

Found by a tester (a model), area `documented`: `queue_blocks_owner_that_only_submits`.

**Symptom.** With outputs of 4 MiB and room for two unfinished tasks, the 20th `ff_submit_task` timed out.

**Cause.** No task starts while 64 MiB of output wait, and the call waits for a task to finish.

**Fix.** None was built. `map` and `imap` rely on that limit to pause the clones for a slow consumer, instead of filling the disk. The
daemon cannot tell such a consumer from one that will never receive. The library could return `EDEADLK` in a process with one thread.

**Test.** `tests/known_bugs/scripts/queue_blocks_owner_that_only_submits.sh` exits 1, and its control 0.
