# The end of a standalone queue killed the snapshot of a nested fork

Found by a tester (a model), area `core`.

**Symptom.** A clone of a standalone queue made a nested fork, and still ran 2 s after the queue's last output. Without a complete standby, the
nested clones failed with "page source lost".

**Cause.** That path killed the whole PID namespace. An exit, `kill` and `remove` already spared the snapshots.

**Fix.** It spares them too. The other callers of `CloneAttempt::Kill` are faults of the attempt or its host, after which it restarts and forks again.

**Test.** The case `queue_end` of `test_nested_clone_outlives_the_clone_that_forked_it` was seen to fail on the old code.
