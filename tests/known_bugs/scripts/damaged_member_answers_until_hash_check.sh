#!/bin/bash
# Defect: an etcd member whose database is damaged answers with the damaged record until its next comparison of hashes.
# Expected: damage to one member has no effect. The control leaves the database intact.
. "$(dirname "$0")/../setup.sh" --hosts 1
directory=$FLOCKFORK_POOL/store1
address=$(flockfork local status | awk '$1 == "store1" {print $2}')
run_etcdctl() {
  flockfork local exec store1 -- etcdctl --endpoints "https://$address:2379" --command-timeout 30s \
    --cacert "$directory/ca.crt" --cert "$directory/host.crt" --key "$directory/host.key" "$@"
}
run_etcdctl put key confirmed && run_etcdctl defrag || exit 2
[ -n "$CONTROL" ] || python3 - "$directory/data/etcd/member/snap/db" <<'PYTHON' || exit 2
import os, re, sys
with open(sys.argv[1], "r+b") as file:
    for match in re.finditer(b"confirmed", file.read()):
        os.pwrite(file.fileno(), b"corrupted", match.start())
PYTHON
check_equal "damaged answers" 0 "$(run_etcdctl get key | grep -c corrupted)"
exit "$exit_status"
