# A killed snapshot counted as a complete copy

**Found by.** A tester (a model), area `transport`. Scripts: `dead_snapshot_counts_as_complete_copy.sh`.

**Symptom.** No second standby was recruited, and a short pause of the only real copy failed the clones.

**Cause.** Nothing recorded the snapshot's exit.

**Fix.** The parent's host stops counting as complete once a standby is complete. Without one it still counts, so
that `map` still learns of the loss as before.

**Test.** The second half of `test_parent_host_is_a_memory_server_whenever_it_has_the_snapshot`, which
0.4.0's programs do not reach; the script fails there and passes now.
