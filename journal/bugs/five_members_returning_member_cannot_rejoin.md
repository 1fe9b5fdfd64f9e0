# With one of five members down, another could not rejoin

**Found by.** A tester (a model), area `operations`. Scripts:
`five_members_returning_member_cannot_rejoin.sh`.

**Symptom.** A member with intact data older than 60 s removed itself, and etcd refused `member add`.

**Cause.** Age alone caused a replacement, and etcd's strict check needs every member to be connected.

**Fix.** Intact data is kept, whatever its age. The check is off, so a wiped member rejoins too: it has
just been removed, so adding it never raises the quorum above the original one.
[etcd-start-policy.md](../etcd-start-policy.md) has the options and costs.

**Test.** `test_wiped_member_of_five_rejoins_while_another_is_down`. It failed with 0.4.0's programs.
