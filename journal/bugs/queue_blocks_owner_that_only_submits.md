# A standalone queue blocked an owner that submitted before it received

Found by a tester (a model), area `documented`: `queue_blocks_owner_that_only_submits`.

**Symptom.** With outputs of 4 MiB and room for two unfinished tasks, the 20th `ff_submit_task` never got room.

**Cause.** No task starts while 64 MiB of output wait, and the call waits for a task to finish.

**Fix.** `map` and `imap` rely on that limit to pause the clones for a slow consumer, instead of filling the disk. So it is lifted, until the
next receive, only in a deadlock: the call has no timeout, and in two samples the owner's other threads wait in private futexes without one.
A full disk then gives `-ENOSPC`.

**Cost.** Such an owner stalls for about 0.5 s first.

**Remaining.** The daemon cannot tell a slow consumer from a thread that will never receive: `queue_blocks_submitter_beside_active_thread`.
A call with a timeout still expires. Lifting the limit after some time without a receive, or before the first one, was examined by reading and rejected:
a consumer that starts late or pauses would then fill the disk and get `-ENOSPC`, where it now only delays the tasks.

**Test.** `test_owner_without_a_receiving_thread_can_submit_every_task_first`. Its guest was seen to hang on the old daemon.
