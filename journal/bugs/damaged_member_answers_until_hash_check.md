# Daemons believed a damaged etcd member until its hash check

**Found by.** A developer (a model), as the remainder of `damaged_database_of_one_member_hides_results.md`. Script:
`damaged_member_answers_until_hash_check.sh`.

**Symptom.** For about 10 s, commands showed a damaged record. A transaction could succeed on that member alone, which would confirm a commit
that the ledger lacks.

**Cause.** Raft agrees on requests, not on their results. Each member reads and evaluates comparisons from its own database, and a daemon asked one.

**Fix.** `EtcdClient` has a second member repeat each linearizable read at the revision of the response. For a transaction, that member must show
the put at that revision, the deleted keys as absent, or the same outcome of the comparisons. A watch does so for events with a result or a final state.
After a contradiction, any other member can confirm. If none does, the call moves to the next member, and a write counts as one with an unknown
outcome. The check is in the client, so it covers commits, the audit's deletions, retention and listings alike.

The script used `etcdctl` on the damaged member, which no change of Flockfork can affect. It now uses `flockfork hosts`.

**Cost.** One further request for each call, and one further connection. It is serializable, and so reaches the leader only if that member lags. A paused
member delays a daemon's calls once, by 0.4 s.

**Tests.** `DamagedMemberDecidesNoReadOrWrite`, `WatchesOmitAnOutcomeThatOnlyADamagedMemberHasAccepted` and `WorksIfOnlyOneEndpointAnswers`. The first two failed with their confirmation disabled. The script's
control, which has the damage but no partition, failed on the old code and passes now.

**Remaining.** Each case needs a second fault within those 10 s.

| Case | Why it stays |
|---|---|
| No other member answers this host in time, so it accepts the one answer. The script shows this | Refusing would take down a host that a partial partition leaves with one intact member |
| A damaged leader fills a new member | Two of three members then have the same damage, and outvote the third |

A fix is left to try, for a part: a checksum in each record would expose a changed value in both cases, but not a hidden key. It changes the stored records, and was not built.
