# A nested fork's snapshot died with the clone that had made it

Found by a tester (a model), area `cluster` and area `history`. Scripts:
`nested_clones_fail_when_parent_exits_nonzero`, `kill_after_exit_fails_nested_clones`.

**Symptom.** The nested clones failed with `page source lost` after that clone exited with status 1, or after
a kill that followed its exit.

**Cause.** Both ended the clone's PID namespace, which holds the snapshot.

**Fix.** Once the clone has exited by itself, the daemon kills the namespace's other processes one by one and
spares the snapshots. It knows them by name, which a guest could imitate, but a guest also controls a real
snapshot's code. If the failed clone is restarted and the outer fork then finishes, pages that
the snapshot itself never fetched would have no source. So its host fetches the whole image before it records the
failure, which delays the restart by that transfer.

**Test.** `test_nested_clone_outlives_the_clone_that_forked_it`. It was not run without the fix. The scripts
fail there.
`test_nested_clone_outlives_the_outer_fork` failed without that fetch.

For served files, see `nested_clone_loses_file_of_outer_fork.md`.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
