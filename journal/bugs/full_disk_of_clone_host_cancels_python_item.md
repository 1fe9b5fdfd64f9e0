# A full disk counted as the crash of a task

Found by a tester (a model), area `clients`. Scripts: `full_disk_of_clone_host_cancels_python_item`.

**Symptom.** `flockfork.map` failed an item whose value did not fit on its clone's host, although another host
had room.

**Cause.** The worker exited after `ENOSPC` while it still held the task.

**Fix.** The daemon remembers that it refused the output, and takes the exit for a fault of the host. Merely
sparing the task failed: the clone then used up its only attempt. So a clone's first four attempts count as
preempted in that case. The limit ends a job whose output fits nowhere.

**Test.** `test_output_that_does_not_fit_is_computed_on_another_host`. It fails without the fix (seen).
