# One flipped bit on etcd's leader spread to all members

Found by a tester of the store (a model).

**Symptom.** A member that had missed 11,000 writes got the damaged leader's snapshot. The intact member was outvoted and
discarded its data.

**Cause.** Only an empty member compared the leader with the majority before its start, and the comparison counted votes without
looking at checksums.

**Fix.** A member that lags by more than 2,500 entries makes that comparison too. That does not cover one that was cut off while
it ran. So a member without a majority, whose record has the right checksum where another's has not, writes it again by
compare-and-swap instead of stopping. That heals all members.

**Attempts.** Stopping the damaged members was rejected, because two of three would take the quorum with them.

**Cost.** A lagging member starts after one comparison of all keys. Damage to a key, or to a value without a checksum, can still
spread through a member that was cut off while it ran.

**Test.** `test_lagging_member_takes_no_snapshot_of_a_damaged_leader` and
`test_member_without_a_majority_restores_a_record_that_its_checksum_proves`.
