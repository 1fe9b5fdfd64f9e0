# A job with a failed wrapper was listed as succeeded

Found by a developer (a model), as the remainder of an earlier fix.

**Symptom.** `map` exited 1, and `flockfork wait` 0. New merged files stayed.

**Cause.** The outputs were confirmed before the wrapper continued.

**Fix.** The confirmation follows the last rename, and a failed job deletes the merged files that it has created. The
clones and the snapshot stay until then, so the wait ends after 5 s: a script's next step can need their hosts or the
index's memory. A parent in a container, or one that removes shared memory, waits for the snapshot's end, so its outputs
are confirmed first. The rest needs a fork that runs without clones or a snapshot, which the coordinator treats as
failed.

**Test.** `test_outcome_of_wrapper_decides_fork_and_merged_files`. Seen to fail on the old code. The remainder is
`late_wrapper_failure_is_listed_as_succeeded`.
