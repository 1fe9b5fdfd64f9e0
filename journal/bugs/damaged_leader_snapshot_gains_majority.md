# One flipped bit on etcd's leader spread to all members

Found by a tester of the store (a model).

**Symptom.** A member that had missed 11,000 writes got the damaged leader's snapshot. The intact member was outvoted and
discarded its data.

**Cause.** Only an empty member compared the leader with the majority before its start, and the comparison counted votes without
looking at checksums.

**Fix.** A member that lags by more than 2,500 entries makes that comparison too. That does not cover one that was cut off while
it ran. So a member without a majority, whose record has the right checksum where another's has not, writes it again by
compare-and-swap instead of stopping. That heals all members.

That left keys, and values without a checksum. So the monitor now looks for a snapshot beyond the end of its member's log. It then stops
etcd with SIGSTOP, which keeps it out of every majority, and makes the same comparison. If the others differ, it discards the copy.

**Attempts.** Restarting a member that is cut off, which the README advised, does not help by reading: a member with a current log starts at once if it finds no leader. Stopping the damaged members was rejected, because two of three would take the quorum with them.

**Cost.** A lagging member starts after one comparison of all keys, and one that receives a snapshot pauses for one. If the follower is the damaged one, and no checksum tells,
the operator must now restore the cluster. The copy is kept unchecked if the quorum needs that member. A tester (a model) showed that the first version paused it then too, which extended the outage by 10 to 12 s (`test_member_that_the_quorum_needs_does_not_pause_after_a_snapshot`).

**Test.** `test_lagging_member_takes_no_snapshot_of_a_damaged_leader`, `test_running_member_keeps_only_the_snapshot_of_an_intact_leader` and
`test_member_without_a_majority_restores_a_record_that_its_checksum_proves`.
