# A kill of a running clone failed the clones of its nested fork

Found by a tester (a model), area `core`.

**Symptom.** `kill` or `remove` of a fork exited 0 while one of its running clones served a nested fork. The nested clones then failed
with `page source lost`, although `remove` is documented to refuse in that case.

**Cause.** The host spared a nested fork's snapshot only if the clone had already committed or exited.

**Fix.** It also spares the snapshot if the whole fork is killed. A running attempt that another has replaced still loses it, since its
host has had a fault.

**Cost.** The killed clone's host fetches the whole image and keeps the clone's memory until the nested fork ends.

**Test.** `test_nested_clone_outlives_the_kill_of_the_running_clone_that_forked_it`, seen to fail on the old code.

**An earlier attempt** (`removal_of_finished_fork_fails_nested_fork_of_earlier_attempt`, from the same area). The refusal sees only current
attempts, so the removal of a finished fork killed the snapshot that a failed attempt had left. That host has fetched the whole image, so a
removal now spares snapshots too. `test_nested_clone_outlives_the_removal_of_the_outer_fork` was seen to fail on the old code.

**A fetch of over 5 s** was [fixed later](removal_during_image_fetch_fails_nested_fork.md). Recording the clone's end before the fetch was rejected by reading, since the memory servers would then leave.
