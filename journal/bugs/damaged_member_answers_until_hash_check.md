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

**Second attempt.** Records now carry a CRC-32 of their key and value, so a changed record is refused in both cases. If no other member
answers, the call repeats until its deadline, as without a quorum. It costs 10 bytes for each record.

A new field would not survive a rolling upgrade: 0.4.0 keeps unknown fields, and would write a changed record with the old checksum. So the
checksum is a first occurrence of `format_version`, which the record's own overrides. On a pool of three hosts of each release, 0.4.0 daemons
rewrote a host record, a fork record and a summary that had checksums. The new values had none, and the upgraded daemons read them and the
results of both releases.

Tests: `OnlyMemberThatAnswersCannotChangeARecordOrItsKey` and `RecordChecksumTest`. The script's former case, a changed host name, now gives an error.

**Third attempt.** A checksum of one value cannot show that another is missing. An answer now counts only if a majority confirms it, and a
member is added only if a majority has the leader's data: [etcd-assumptions](../etcd-assumptions.md).

Tests: `AnswerOfAMinorityIsNoAnswer`, `test_host_that_reaches_one_member_is_down_until_it_reaches_two` and
`test_member_is_not_added_while_the_others_differ`.
