#!/bin/bash
# Defect: a host whose data disk stalls stays ready, and its clone's commit waits although other hosts have room.
# Expected: the fork ends within WAIT_SECONDS, as it does if that host is lost. The control does not stall the disk.
. "$(dirname "$0")/../setup.sh" --hosts 4
cat >parent.py <<'PYTHON'
import os, time
import flockfork
cluster = flockfork.fork(1, timeout=120)
if not cluster.is_clone:
    print(cluster.fork_id)
else:
    while not os.path.exists("start"):
        time.sleep(0.05)
    cluster.commit_result(b"result")
PYTHON
fork_id=$(timeout 240 flockfork run -- python3 parent.py) || exit 2
host=$(flockfork inspect "$fork_id" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["members"][-1]["host"])')
pid=$(flockfork local status --json | python3 -c 'import json, sys; print(*(row["pid"] for row in json.load(sys.stdin) if row["host"] == sys.argv[1]))' "$host")
if [ -z "$CONTROL" ]; then
  flockfork local exec "$host" -- strace --follow-forks --output=/dev/null --trace=fsync,fdatasync \
    --inject=fsync,fdatasync:delay_enter=1000s --attach="$pid" 2>strace.log &
  disown
  timeout 120 sh -c 'until grep -qs attached strace.log; do sleep 0.1; done' || exit 2
fi
touch start
flockfork wait "$fork_id" --timeout "${WAIT_SECONDS:-20}"
check_equal "exit status of flockfork wait" 0 $?
exit "$exit_status"
