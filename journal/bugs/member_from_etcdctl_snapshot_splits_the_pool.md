# A member restored with etcdctl served another cluster or diverged

**Found by.** A tester (a model), area `operations`. Scripts:
`member_from_etcdctl_snapshot_splits_the_pool.sh`, `member_from_etcdctl_snapshot_diverges.sh`.

**Symptom.** After `etcdctl snapshot restore` on one member, daemons that chose it quarantined confirmed
results, or `flockfork results` returned none.

**Cause.** Data without `directory-identity` and with fresh timestamps was trusted, and `EtcdClient`
ignored the cluster ID.

**Fix.** The launcher recognizes a restored snapshot by its log (a snapshot in term 1), and compares the
log's cluster and member IDs with the leader's. Such a member is replaced. A daemon exits when the
cluster ID changes. [etcd-start-policy.md](../etcd-start-policy.md) has the options and costs.

**Test.** `test_member_from_an_etcdctl_snapshot_joins_its_cluster`. It failed with 0.4.0's programs.
