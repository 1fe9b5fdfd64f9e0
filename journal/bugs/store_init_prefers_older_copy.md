# `store init` preferred an older copy whose database was ahead of its log

Found by a tester of the store (a model).

**Symptom.** After a stall of 6 s, the copy's revision exceeded that of the current member, and the restore forgot a confirmed
result.

**Cause.** etcd skipped the alarm that keeps expiring leases from adding revisions, because the database was past that entry.

**Fix.** In that case the log adds nothing, so the revision is read from the database file before etcd starts.

**Cost.** `store init` reads the database once more.

**Test.** `test_slow_init_does_not_prefer_a_database_that_is_ahead_of_its_log`.
