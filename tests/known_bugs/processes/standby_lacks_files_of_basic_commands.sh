#!/bin/bash
# Defect: after the loss of the parent's host, a clone with a complete standby cannot run the host's
# basic commands. `ls`, `mv` and `sed` look into /etc/selinux, and with LANG=C.UTF-8 `sort` and `bash`
# read /etc/locale.alias. The standby has neither, so the attempt blocks and fails.
# Expected: the standby has from the start what a shell needs to run the host's programs.
# Needs Debian's /etc/selinux and /etc/locale.alias.
. "$(dirname "$0")/../setup.sh" --hosts 4 --host-directory local --set source_timeout_seconds=8
. "$helper_directory/hosts.sh"
separate_machines host0 host1 host2 host3 || exit 2
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess, time
COMMANDS = {1: "echo a | sed s/a/b/", 2: "echo b | LANG=C.UTF-8 sort"}

cluster = flockfork.fork(2, timeout=30, max_attempts=1)
if cluster.is_clone:
    time.sleep(8)
    output = subprocess.check_output(COMMANDS[cluster.member_id], shell=True, env={"PATH": "/usr/bin"})
    os._exit(output != b"b\n")
print(cluster.fork_id, flush=True)
cluster.join_clones()
PYTHON
(run_in_host_mounts host0 flockfork run -- /usr/bin/python3 "$work_directory/parent.py" >fork_id &) 2>/dev/null
wait_until 30 test -s fork_id || exit 2
fork_id=$(cat fork_id)
has_standby() { flockfork inspect "$fork_id" | grep -q '^memory_servers.*,'; }
wait_until 4 has_standby && sleep 1 || exit 2
[ -n "$CONTROL" ] || flockfork local fault host0 kill >/dev/null || exit 2
flockfork wait --timeout 60 "$fork_id" 2>errors.txt && exit 0
cat errors.txt
grep -q "/etc/.* has not arrived" errors.txt && exit 1
exit 2
