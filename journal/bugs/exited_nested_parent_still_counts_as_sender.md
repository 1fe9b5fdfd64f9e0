# An exited clone that served a nested fork still took messages

**Found by** a tester (a model), area `core`.

**Symptom.** A message to it was lost, and the parent's receive kept waiting.

**Cause.** Such a clone keeps `has_exited` unset, because its snapshot needs pages.

**Fix.** Messages also treat a final member with a recorded usage as ended.

**Test.** `test_exited_clone_that_serves_a_nested_fork_is_no_sender`. Seen to fail on the old code.
