#!/bin/bash
# Defect: a daemon whose allocation keeps failing aborts, which ends all clones of its host.
# Expected: only the call that needs the memory fails. The control sets no limit.
# Symptom: process ID of the daemon: expected \d+, actual 0
# Race: the daemon must need a new allocation.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import contextlib, mmap, resource, sys
import flockfork
cluster = flockfork.fork(1, timeout=120)
if cluster.is_clone:
    sys.exit()
cluster.join_clones()
daemon_pid = int(sys.argv[1])
regions = [mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, index % 2) for index in range(60000)]
with open(f"/proc/{daemon_pid}/status") as file:
    data_bytes = int(file.read().partition("VmData:")[2].split()[0]) << 10
if not sys.argv[2]:
    resource.prlimit(daemon_pid, resource.RLIMIT_DATA, (data_bytes + (12 << 20), -1))
with contextlib.suppress(OSError):
    flockfork.fork(1, timeout=30)
PYTHON
get_daemon_pid() { flockfork local status | awk '$1 == "host0" {print $3}'; }
daemon_pid=$(get_daemon_pid)
timeout 240 flockfork run -- /usr/bin/python3 parent.py "$daemon_pid" "$CONTROL" &
parent_pid=$!
while kill -0 $parent_pid 2>/dev/null && [ "$(get_daemon_pid)" = "$daemon_pid" ]; do sleep 0.5; done
kill $parent_pid 2>/dev/null || wait $parent_pid || exit 2
check_equal "process ID of the daemon" "$daemon_pid" "$(get_daemon_pid)"
exit "$exit_status"
