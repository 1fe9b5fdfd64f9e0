#!/bin/bash
# After a backup, a fork is removed and one of its hosts is taken out. After the restore, `forget` says to drain that host, and `drain` waits forever for the result that no host has.
# Expected (OPS-7, CHANGELOG.md): `drain` "no longer waits for a result that no host has", and `forget` then succeeds. The control drains the host while its daemon runs.
. "$(dirname "$0")/../setup.sh" --hosts 4

cat >parent.py <<'PYTHON'
import flockfork
with flockfork.fork(1, timeout=20) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"confirmed")
print(cluster.fork_id)
PYTHON
fork_id=$(timeout 60 flockfork run --clone-hosts host1 -- /usr/bin/python3 parent.py) && sleep 1 || exit 2
directory=$FLOCKFORK_POOL/store0
address=$(flockfork local status | awk '$1 == "store0" {print $2}')
flockfork local exec store0 -- etcdctl --endpoints "https://$address:2379" --cacert "$directory/ca.crt" \
  --cert "$directory/host.crt" --key "$directory/host.key" snapshot save "$PWD/backup.db" &>/dev/null || exit 2
flockfork remove "$fork_id" && flockfork local fault host1,store0,store1,store2 kill || exit 2
rm -r "$FLOCKFORK_POOL"/store?/data/etcd && etcdctl snapshot restore backup.db --data-dir "$directory/data/etcd" &>/dev/null || exit 2
for store in store0 store1 store2; do flockfork store init --config "$FLOCKFORK_POOL/$store/flockforkd.toml" || exit 2; done
flockfork local fault store0,store1,store2 restart && flockfork local fault "host0,host2,host3${CONTROL:+,host1}" restart || exit 2

sleep 6  # The restored leases expire.
timeout 30 flockfork drain host1
check_equal "exit status of drain" 0 $?
flockfork local fault host1 kill && sleep 4 || exit 2
flockfork forget host1
check_equal "exit status of forget" 0 $?
exit "${exit_status:?}"
