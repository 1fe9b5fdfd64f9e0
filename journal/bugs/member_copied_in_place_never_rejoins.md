# A member with old data panicked at every start

**Found by.** A tester (a model), area `operations`. Scripts: `member_copied_in_place_never_rejoins.sh`,
`old_member_started_while_cut_off_never_rejoins.sh`.

**Symptom.** etcd panicked with `tocommit is out of range`, at every restart.

**Cause.** `cp -r`, or one start without a network, refreshed the timestamps that `IsDataOld` read. The
leader never resends entries that a member has acknowledged.

**Fix.** The launcher compares the log with the position recorded in the runtime directory and with the
leader's `match` index, and has the member replaced if it is behind either. Timestamps are no longer
read. [etcd-start-policy.md](../etcd-start-policy.md) has the options and costs.

**Test.** `test_follower_behind_its_acknowledged_entries_is_replaced`. It failed with 0.4.0's programs.
