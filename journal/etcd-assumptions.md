# What Flockfork may assume about etcd 3.4.23

A review (by a model) named three assumptions that Debian 12's etcd does not keep, and the client still accepted one member's unconfirmed answer.
Each was checked against etcd's changelog for 3.4, and its source at the tags v3.4.23 to v3.4.45.

## One member's answer

If no other member answered, the client used the one response, which a damaged database can falsify without any wrong checksum. Now a response
counts only if a majority has the same data at its revision: one further member of three, or two of five. Otherwise the call fails as without a
quorum. That deleted the backoff for silent members, and the search for wrong checksums in an unconfirmed response.

A host that reaches one member could still renew its lease, and its clones would have waited for ever to commit. It now stops renewing after 10 s
without a confirmed response. Such a host used to keep working; that is the cost.

A new member copies the leader's database, which could give damage a majority. It is now added only if a majority has the leader's keys. If the two
remaining members of three differ, nothing can decide between them, and the operator must restore the cluster. A member that only lags starts
without this comparison, because its own data may be the deciding copy, and can still be sent a damaged leader's snapshot.

## `HashKV` blocks writes

`HashByRev` holds the read lock of the backend's shared transaction for its whole scan, and applying a write needs that lock exclusively. v3.4.45
does the same. Each member was hashed twice every 10 s.

One member on tmpfs with 100,000 keys and 196 MiB, and a write every 5 ms; three runs each, in turn:

| Comparison | Longest write | Duration of a pass |
|---|---|---|
| None | 2 to 4 ms | |
| `HashKV` | 104 to 141 ms | 0.13 to 0.17 s |
| Range reads of 1,024 keys, chosen | 25 to 32 ms | 7.8 to 8.0 s |

Hashing less often would have kept the stall, which grows with the database's bytes. The remaining stall grows with the number of keys, since
3.4.23 walks its index beyond the limit; the changelog lists the fix for that under 3.4.24. A pass costs far more, so it pauses for nine times the duration of each page. On such a database,
damage is then found after minutes instead of 10 s, which is acceptable only because no answer depends on one member any more. Superseded
revisions are no longer compared.

## A linearizable read can be stale

Until 3.4.42, a member repeats a `ReadIndex` request with the same ID, and can miss a change of the leader while it waits. A deposed leader can then grant
a read. The confirmation reads at the response's own revision, and so agreed. A revision below a known one then made the daemon exit for a rollback.

| Option | Outcome |
|---|---|
| Send every read through the log | Rejected: one `fsync` on a majority for each read |
| Compare with the confirming member's newest revision | Rejected: a concurrent write looks the same |
| Compare the terms of the two responses | The first idea, and wrong: the header is filled after the read, and can already have the new term |
| Require that the member had reported the highest term before the request | Chosen |

A header has the term of the last applied entry, and a majority has applied each confirmed write, so some member of any majority shows its term.
The cost is one repeated read for each daemon and election. A lease renewal can also raise the known revision, without a confirmation, so a rollback is
declared only after a request through the log has shown the low revision too.

The race was not reproduced with a real etcd. `RepeatsAReadThatADeposedLeaderHasGranted` and `StaleReadIsNoRollback` use a fake that gives such responses.

## Defragmentation during a snapshot

Until 3.4.38, `Defragment` does not exclude `applySnapshot`, and both rename a file to the database's path. The daemons now defragment only a
member that has just applied a write, and so needs no snapshot (`OmitsAMemberThatMayBeInstallingASnapshot`). The race remains for a member that is cut off during
its defragmentation, misses more entries than the leader keeps, and returns before the end. Its answers would then be outvoted.

Stopping each member for an offline defragmentation would close that too. It was not built: the members would have to agree on an order while etcd
refuses writes.
