#!/bin/bash
# Defect: a barrier call that times out while its host is briefly cut off still counts, so another member passes alone.
# Expected: the timed-out call has no effect, and the parent's later call times out too.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >program.py <<'PYTHON'
import os, time
import flockfork


def call_barrier(timeout):
    try:
        cluster.wait_barrier(timeout)
        return "opened"
    except TimeoutError:
        return "timeout"


def wait_for_file(path):
    while not os.path.exists(path):
        time.sleep(0.02)


cluster = flockfork.fork(1, timeout=120, clone_hosts="host1")
if cluster.is_clone:
    os.mkdir("clone_calls")
    os.mkdir("clone_" + call_barrier(2))
    time.sleep(100)
wait_for_file("clone_timeout")
print(call_barrier(2), cluster.get_member(1).attempt, flush=True)
cluster.kill_clones()
PYTHON
timeout 240 flockfork run --host host0 -- /usr/bin/python3 program.py >output &
program_pid=$!
while [ ! -e clone_calls ] && kill -0 $program_pid 2>/dev/null; do sleep 0.05; done
sleep 1.5
[ "$CONTROL" = 1 ] || flockfork local fault host1 isolate
wait $program_pid
read -r outcome _ <output || exit 2
check_equal "the parent's call after the clone's timeout" timeout "$outcome"
exit "$exit_status"
