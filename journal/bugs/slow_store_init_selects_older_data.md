# A slow `store init` made a restore select older data

Found by a tester (a model), area `operator`.

**Symptom.** `store init` was stopped for 6 s on a member that lacked the last commit. That member reported revision 27 and the others 20, so the new
cluster took its data and forgot a confirmed result.

**Cause.** The private etcd that replays the log is a leader, so it revoked the hosts' leases after 3 s. Each revocation added a revision, and the
members compared the revisions of their snapshots.

**Fix.** `store init` appends one entry to its copy of the log, which activates etcd's `CORRUPT` alarm. From that entry on, etcd rejects every change of
keys, revocations included. `store init` checks that the alarm is active, reads the revision, disarms the alarm and saves the snapshot.
The private etcd has no quota, because a new `NOSPACE` alarm would permit revocations again.
Comparing log positions instead would not order a backup against a member's data.

**Limit.** etcd skips the entry if the database is ahead of the log, as in a copy of a running member. `store init` then warns, and the revision can
include revocations.

**Test.** `test_slow_init_does_not_prefer_a_lagging_member` failed on the old code.

**Cost.** Three more `etcdctl` calls. A `NOSPACE` alarm is disarmed too. No stored format or report has changed.

**Regression** (`store_init_fails_if_database_is_ahead_of_log`, found by a tester (a model), area `rstore`). In the case of the limit, each `alarm list` was skipped
without a reply, so `store init` took minutes or failed. It now first asks `endpoint status`, which needs no log entry. A first repair took a successful read for the
absence of the alarm; reads succeed under it, so the restored cluster inherited the alarm and five tests failed. The check after `alarm disarm` had the same mistake, and uses the status too.
`test_init_accepts_a_database_that_is_ahead_of_its_log` was seen to fail before the repair.
