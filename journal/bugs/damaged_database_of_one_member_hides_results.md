# One damaged bit in one member's database hid a result

**Found by.** A tester (a model), area `upgrades`. Script: `damaged_database_of_one_member_hides_results.sh`.

**Symptom.** Daemons that used that member saw no record of a commit, and `results` exited 0 without it.

**Cause.** etcd's database has no checksums, and nothing compared the members.

**Fix.** The log monitor compares its member's `HashKV` with the others' after the start and every 10 s. After three
mismatches with a majority it marks the data and kills etcd, and the next start replaces the member.

| Option | Outcome |
|---|---|
| `--experimental-initial-corrupt-check` | Rejected: it compares nothing once the others have compacted that revision, which takes a minute, and a healthy member also exits beside a damaged one |
| `--experimental-corrupt-check-time` | Rejected: its alarm stops the whole cluster |

A reviewer (a model) showed two cases that the first version never detected, because the others refused to hash the member's revision:
`idle_pool_never_detects_damaged_member.sh`, where it is compacted, and `damaged_member_that_is_ahead_loses_commits.sh`, where a transaction
has succeeded only on the damaged member. The check now compares the revisions of linearizable reads first, and omits an equal revision from
the request. `test_running_member_with_a_changed_value_stops` failed on the first version.

**Remaining.** Until the check, the member answers with the damaged record, and can confirm a write that the others refuse: see
`damaged_member_answers_until_hash_check.md`. The cost of the fix is a scan of the database for each check.

**Test.** The first case of `test_member_with_a_changed_value_is_replaced`. It failed on the old code.

A reviewer (a model) noted two further limits by reading. With one of three members down, no majority can tell which of the other two is damaged. And a
damaged leader that fills a new member before its check makes the intact member the minority, whose data then moves to `discarded-member`.
