#!/bin/bash
# Defect: a host that reaches only one etcd member accepts damage that no checksum shows, until that member's next comparison of hashes. Here it changes a key and erases the marker of its checksum.
# Expected: damage to one member has no effect. In the control the host reaches all members.
. "$(dirname "$0")/../setup.sh" --hosts 1
directory=$FLOCKFORK_POOL/store1
address=$(flockfork local status | awk '$1 == "store1" {print $2}')
run_etcdctl() {
  flockfork local exec store1 -- etcdctl --endpoints "https://$address:2379" --command-timeout 30s \
    --cacert "$directory/ca.crt" --cert "$directory/host.crt" --key "$directory/host.key" "$@"
}
block_other_members() {
  flockfork local exec "$1" -- nft "add table ip cut; add chain ip cut output { type filter hook output priority 0; };
    add rule ip cut output ip daddr != $address tcp dport 2379 reject with tcp reset"
}
block_other_members host0 || exit 2
timeout 120 sh -c 'until flockfork hosts; do sleep 0.1; done' || exit 2
if [ -n "$CONTROL" ]; then
  flockfork local exec host0 -- nft delete table ip cut && sleep 5 || exit 2
fi
run_etcdctl defrag || exit 2
# Postpones the comparison, which would otherwise race with the command.
block_other_members store1 || exit 2
python3 - "$directory/data/etcd/member/snap/db" <<'PYTHON' || exit 2
import os, re, sys
with open(sys.argv[1], "r+b") as file:
    for match in re.finditer(b"(?s)(?<=/directory/hosts/)host0.{,20}\x08\xff{3}", file.read()):
        os.pwrite(file.fileno(), b"wrong", match.start())
        os.pwrite(file.fileno(), bytes(1), match.end())
PYTHON
if ! flockfork hosts >hosts.txt 2>error.txt; then
  cat error.txt
  grep -q 'wrong checksum\|is corrupt' error.txt && exit 0
  exit 2
fi
check_equal "state of host0" ready "$(awk '$1 == "host0" {print $2}' hosts.txt)"
exit "$exit_status"
