#!/bin/bash
# Defect: a host that reaches only one etcd member accepts that member's damaged record until its next comparison of hashes.
# Expected: damage to one member has no effect. In the control the host reaches all members.
. "$(dirname "$0")/../setup.sh" --hosts 1
directory=$FLOCKFORK_POOL/store1
address=$(flockfork local status | awk '$1 == "store1" {print $2}')
run_etcdctl() {
  flockfork local exec store1 -- etcdctl --endpoints "https://$address:2379" --command-timeout 30s \
    --cacert "$directory/ca.crt" --cert "$directory/host.crt" --key "$directory/host.key" "$@"
}
flockfork local exec host0 -- nft "add table ip cut; add chain ip cut output { type filter hook output priority 0; };
  add rule ip cut output ip daddr != $address tcp dport 2379 reject with tcp reset" || exit 2
timeout 120 sh -c 'until flockfork hosts; do sleep 0.1; done' || exit 2
if [ -n "$CONTROL" ]; then
  flockfork local exec host0 -- nft delete table ip cut && sleep 5 || exit 2
fi
run_etcdctl defrag || exit 2
python3 - "$directory/data/etcd/member/snap/db" <<'PYTHON' || exit 2
import os, re, sys
with open(sys.argv[1], "r+b") as file:
    for match in re.finditer(b"(?<=\n\x05)host0", file.read()):
        os.pwrite(file.fileno(), b"wrong", match.start())
PYTHON
check_equal "damaged answers" 0 "$(flockfork hosts | grep -c ^wrong)"
exit "$exit_status"
