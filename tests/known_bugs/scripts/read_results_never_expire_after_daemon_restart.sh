#!/bin/bash
# A parent reads its result, its daemon restarts, and the parent then exits 0 without ff_close_cluster. The result never counts as collected, so the fork never expires.
# Expected: a result is collected once the parent has read it and then closed its handle or exited with status 0. The control does not restart the daemon.
. "$(dirname "$0")/../setup.sh" --hosts 2 --set retention.max_age_seconds=2

cat >parent.py <<'PYTHON'
import os, time
import flockfork
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"confirmed")
assert cluster.read_result(1) == b"confirmed"
print(cluster.fork_id, flush=True)
while not os.path.exists("start_exit"):
    time.sleep(0.05)
os._exit(0)
PYTHON
timeout 240 flockfork run -- /usr/bin/python3 parent.py >fork_id &
parent_pid=$!
timeout 240 sh -c 'until [ -s fork_id ]; do sleep 0.1; done' && sleep 2 || exit 2
[ -n "$CONTROL" ] || flockfork local fault host0 restart || exit 2
touch start_exit
wait $parent_pid || exit 2
sleep 35
check_equal "replica files after retention.max_age_seconds" 0 "$(find "$FLOCKFORK_POOL"/host*/data -name 'result-*' | wc -l)"
exit "$exit_status"
