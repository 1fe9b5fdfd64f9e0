# A member with intact data removed itself after a long shutdown

**Found by.** A tester (a model), area `administration`. Scripts: `returning_member_discards_quorum.sh`.

**Symptom.** The loss of another member during the replacement ended the quorum for good.

**Cause.** Data older than 60 s was always replaced.

**Fix.** Intact data is kept, whatever its age; see [etcd-start-policy.md](../etcd-start-policy.md).

**Test.** `test_members_keep_their_ids_after_a_long_shutdown`. It failed with 0.4.0's programs.
