#!/bin/bash
# Defect: in a clone of flockfork.fork, a thread that runs an asyncio event loop gets RuntimeError("no running event loop"), which ends its tasks.
# Expected: all threads continue in each clone, with their event loops.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >program.py <<'PYTHON'
import asyncio, os, threading, time
import flockfork

iteration_count = 0


async def count_in_event_loop():
    global iteration_count
    while True:
        await asyncio.sleep(0.01)
        iteration_count += 1


def run_counter():
    global iteration_count
    if os.environ.get("CONTROL") != "1":
        asyncio.run(count_in_event_loop())
    while True:
        time.sleep(0.01)
        iteration_count += 1


thread = threading.Thread(target=run_counter, daemon=True)
thread.start()
while iteration_count == 0:
    time.sleep(0.01)
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        time.sleep(2)
        cluster.commit_result(b"running" if thread.is_alive() else b"ended")
print(cluster.fork_id, cluster.read_result(1).decode())
PYTHON
output=$(timeout 240 flockfork run -- python3 program.py) || exit 2
flockfork logs "${output% *}" 1 | tail -3
check_equal "state of the thread in the clone" running "${output#* }"
exit "$exit_status"
