# A member with a damaged log or record exited at every start

**Found by.** A tester (a model), area `upgrades`. Scripts: `member_with_damaged_log_never_rejoins.sh`,
`member_with_zeroed_database_sector_never_rejoins.sh`.

**Symptom.** etcd exited with `crc mismatch` or `failed to unmarshal`, although the others had a quorum.

**Cause.** The launcher read only the last two log segments, and checked only the structure of the database.

**Fix.** It verifies all segments, and accepts only a torn write at the end, which etcd repairs. No check can predict every
failure of etcd, so a member is also replaced after three starts in a row in which etcd never answered, provided that the others
commit without it. Cost: a member that was killed three times while it waited for a quorum gets a new ID needlessly.

**Tests.** `test_member_with_a_damaged_earlier_log_segment_is_replaced` and the second case of
`test_member_with_a_changed_value_is_replaced`. Both failed on the old code.

Starts that fail on a full disk count too. That loses no commit: the others first commit without the member, and its data only moves to `discarded-member`.

`damaged_log_blocks_intact_majority.sh` (area `upgrades`) shows the same bug.
