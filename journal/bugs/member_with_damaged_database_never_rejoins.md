# A member with a damaged database crashed forever, and could block the others

**Found by.** A tester (a model), area `review_storage`, in the first version of the new start policy.
Scripts: `member_with_damaged_database_never_rejoins.sh`,
`damaged_newest_member_blocks_intact_majority.sh`.

**Symptom.** The member never rejoined. If it had the newest log after a power cut, an intact member
waited for it.

**Cause.** The launcher judged only the log.

**Fix.** It checks the database with `etcdctl snapshot status`, and a member that fails reports no data.
That costs one read of the database at each start.

**Test.** `test_member_with_the_newest_log_and_a_damaged_database_is_replaced`. It failed on that
version.
