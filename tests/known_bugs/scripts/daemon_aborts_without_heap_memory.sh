#!/bin/bash
# Defect: a daemon whose allocation keeps failing aborts, which ends all clones of its host.
# Expected: only the call that needs the memory fails. The control sets no limit.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import contextlib, resource, sys
import flockfork
cluster = flockfork.fork(1, timeout=120)
if cluster.is_clone:
    sys.exit()
cluster.join_clones()
daemon_pid = int(sys.argv[1])
if not sys.argv[2]:
    resource.prlimit(daemon_pid, resource.RLIMIT_DATA, (1 << 20, -1))
with contextlib.suppress(OSError):
    for _ in range(2000):
        cluster.send_message(0, bytes(64 << 10))
PYTHON
get_daemon_pid() { flockfork local status | awk '$1 == "host0" {print $3}'; }
daemon_pid=$(get_daemon_pid)
timeout 240 flockfork run -- /usr/bin/python3 parent.py "$daemon_pid" "$CONTROL" &
parent_pid=$!
while kill -0 $parent_pid 2>/dev/null && [ "$(get_daemon_pid)" = "$daemon_pid" ]; do sleep 0.5; done
kill $parent_pid 2>/dev/null || wait $parent_pid || exit 2
check_equal "process ID of the daemon" "$daemon_pid" "$(get_daemon_pid)"
exit "$exit_status"
