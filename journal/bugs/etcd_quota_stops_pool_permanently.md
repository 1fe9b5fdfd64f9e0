# A full etcd stopped the pool for good

**Found by.** A tester (a model), area `followup_core`. Scripts: `etcd_quota_stops_pool_permanently.sh`.

**Symptom.** `remove`, `results`, new forks and a daemon's start all failed with `database space
exceeded`.

**Cause.** Nothing limited the records or cleared etcd's alarm, and a removal wrote a tombstone.

**Fix.** `StoreQuota` refuses forks with `-ENOSPC` above half of the quota, at the cost of one status
call per fork. The janitor, a removal and a registration compact and defragment a full etcd and clear the
alarm. If keys alone fill it, a removal deletes first and writes its tombstone afterwards. `space
exceeded` now counts as an unknown outcome, because etcd can apply such a write. A wrong guess: etcd's
`dbSizeInUse` does not fall after a compaction until further writes, so the first version kept refusing.

**Test.** `StoreQuotaTest`. It was not run on the old code; the script fails there and passes now.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed (two tests failed, and one timed out).
