# A member with an old disk voted, and a confirmed fork disappeared

**Found by.** A tester (a model), area `followup_core` and `operations`. Scripts:
`old_etcd_disk_rolls_back_commit.sh`, `member_copied_in_place_rolls_back_commits.sh`.

**Symptom.** A member with old data and a lagging member elected a leader before the third one started.

**Cause.** Without a quorum, `DiscardDoubtfulData` used any data whose directory had kept its inode.

**Fix.** A member starts only on evidence from outside its data. After a boot, a pool that lacks a member
now needs `flockfork store confirm`. [etcd-start-policy.md](../etcd-start-policy.md) has the options and
costs.

**Test.** `test_old_disk_and_lagging_member_elect_no_leader`. It failed with 0.4.0's programs.
`StartPolicyTest` checks the order of starts exhaustively.
