#!/bin/bash
# Defect: the walk of /usr starts only with a daemon's first clone, and outlasts a quarter of the default
# timeout. So the first fork after a daemon's start gets a served /usr, although the hosts have equal
# files. After the loss of the parent's host, a clone with a complete standby cannot start `sh`.
# Expected: a standby has "from the start what a shell needs to run the host's programs" (docs/files.md),
# as in the control, in which an earlier fork has waited for the walks.
# Race: the walk must take over 2.5 s, as with 280,000 files.
# Symptom: /usr/.* has not arrived
. "$(dirname "$0")/../setup.sh" --hosts 3 --host-directory local --set source_timeout_seconds=8
for host in host0 host1 host2; do  # With their own boot IDs, the hosts count as separate machines.
  flockfork local fault "$host" kill-daemon >/dev/null || exit 2
  cat /proc/sys/kernel/random/uuid >"$host.boot_id"
  # shellcheck disable=SC2016
  setsid --fork flockfork local exec "$host" -- sh -c \
    'mount --bind "$0.boot_id" /proc/sys/kernel/random/boot_id && echo $$ >"$0.pid" && exec flockforkd --config "$1"' \
    "$work_directory/$host" "$FLOCKFORK_POOL/$host/flockforkd.toml" &>>"$FLOCKFORK_POOL/$host/log" </dev/null
done
sleep 4
has_ready_hosts() { [ "$(flockfork hosts 2>/dev/null | grep -c ' ready ')" = 3 ]; }
wait_until 30 has_ready_hosts || fail_setup "the hosts are not ready"
run_on_parent_host() {
  timeout 110 flockfork local exec host0 -- nsenter -t "$(<host0.pid)" -m env --chdir="$work_directory/local" \
    flockfork run -- /usr/bin/python3 -c "$1"
}
if [ -n "$CONTROL" ]; then
  run_on_parent_host 'import flockfork, time
with flockfork.fork(2, timeout=100): time.sleep(15)' || exit 2
fi
(run_on_parent_host 'import flockfork, os, subprocess, time
cluster = flockfork.fork(1, timeout=10, max_attempts=1)
if cluster.is_clone:
    time.sleep(25)
    os._exit(subprocess.check_output("echo a | sed s/a/b/", shell=True, env={"PATH": "/usr/bin"}) != b"b\n")
print(cluster.fork_id, flush=True)
cluster.join_clones()' >fork_id &) 2>parent.log
wait_until 30 test -s fork_id || fail_setup "$(<parent.log)"
has_standby() { flockfork inspect "$(<fork_id)" | grep -q '^memory_servers.*,'; }
wait_until 20 has_standby && sleep 2 || fail_setup "the fork has no standby"
flockfork local fault host0 kill >/dev/null || exit 2
flockfork wait --timeout 60 "$(<fork_id)" 2>errors.txt && exit 0
cat errors.txt
grep -q "has not arrived" errors.txt && exit 1
exit 2
