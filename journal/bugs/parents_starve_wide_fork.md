# Parents on every host starved a wide fork

Found by a tester (a model), area `review_repairs`: `parents_starve_wide_fork`.

**Symptom.** With `max_fork_count=3` and no fault, a fork of four clones waited 43 and 52 s, and younger equal forks overtook older ones 8
and 14 times. With limited memory, one did so in each of two runs.

**Cause.** The remainder of [standbys_starve_wide_fork](standbys_starve_wide_fork.md): a host counts the forks whose parents it
has, and the queue did not. So the queue granted hosts that then refused. And since no host refuses a parent, new forks took the room
that an overdue fork held on their parents' hosts.

**Fix.** The queue counts the snapshot of each granted or committed fork. Queued parents do not count, since they would wait for each other.
A fork does not start if its parent would exceed `max_fork_count` on a host that an overdue fork holds.

**Cost.** Such a fork waits although its clones' hosts are free, at most until the hold is suspended.

**Tests.** `ParentsOfSmallForksDoNotStarveAWideFork` and `ParentCountsAgainstMaxForkCountOnlyFromTheCommit`, seen to fail with the fix disabled.

**Memory** (`parent_memory_starves_wide_fork`, found by a tester (a model), area `rcluster`). That condition compared only the fork count. With
`memory_limit_mib=1000`, a fork that needed 850 MiB per clone timed out after 90 s, while 298 younger forks completed. The condition now also
compares the snapshot with the memory. `SnapshotsOfSmallForksDoNotTakeTheMemoryOfAWideFork` was seen to fail on the old code.

**Restarts** (`parents_starve_restart`, from the same tester). New parents kept the only usable host at `max_fork_count`, so a lost clone failed at
its restart timeout while 192 newer forks completed. The condition now also covers the hosts that a restart holds after a failed round.
`ParentsOfNewForksDoNotTakeTheHostThatARestartWaitsFor` was seen to fail on the old code.

**Two regressions** (`restart_hold_blocks_nested_fork` and `overdue_hold_fails_nested_forks`, found by a tester (a model), area `rdaemon`). A hold waited for a
clone, and kept that clone's nested fork queued. Nested forks are now exempt, by a new field of the queue's entries. The last test has that case, which needs
the field, so only the scripts were seen to fail on the old code.
