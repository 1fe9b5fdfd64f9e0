#!/bin/bash
# Defect: the children of a clone wait in lookups of served files while the daemon and then the clone's init process are
#   killed. The kernel fails the lookups before it kills the children. A run has the defect only by chance.
# Expected: no child sees an error. The control lets init end the clone.
# Symptom: children with an error: expected 0, actual [1-9]
# Race: a child must run before the kernel has killed it.
. "$(dirname "$0")/../setup.sh" --hosts 2 --host-directory local --set standby=false
cat >parent.py <<'PYTHON'
import flockfork, mmap, os, time

cluster = flockfork.fork(1, timeout=120, max_attempts=1)
if not cluster.is_clone:
    time.sleep(240)
results = mmap.mmap(os.open("results", os.O_RDWR), 0)
for index in range(1, 65):
    if os.fork() == 0:
        results[index] = ord("w" if os.access("results", os.F_OK) else "f")
        while results[0] == 0:
            time.sleep(0.02)
        results[index] = ord("f" if os.access(f"local/{index}/file", os.F_OK) else "e")
        os._exit(0)
time.sleep(240)
PYTHON
truncate -s 65 results && flockfork local exec host0 -- mkdir local/{1..64} || exit 2
(timeout 240 flockfork run -- /usr/bin/python3 parent.py &) &>/dev/null
wait_until 120 grep -qa 'w\{64\}' results || exit 2
daemon_pid=$(flockfork local status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[1]["pid"])')
init_pids=$(for pid in $(pgrep -P "$daemon_pid"); do grep -qP '^NSpid:.*\t1$' "/proc/$pid/status" && echo "$pid"; done)
[ -n "$init_pids" ] && flockfork local fault host0 pause && printf s 1<>results || exit 2
sleep 0.5  # The children enter their calls.
# A child that wakes up then preempts init, as on a busy host.
cpu=$(python3 -c 'import os; print(min(os.sched_getaffinity(0)))')
for init_pid in $init_pids; do
  chrt --idle --pid 0 "$init_pid"
  pgrep --ns "$init_pid" --nslist pid | xargs -n 1 taskset --cpu-list --pid "$cpu" >/dev/null
done
[ "${CONTROL:-0}" = 1 ] || xargs kill -STOP <<<"$init_pids"
flockfork local fault host1 kill-daemon || exit 2
[ "${CONTROL:-0}" = 1 ] || xargs kill -KILL <<<"$init_pids"
sleep 1
flockfork local fault host0,host1 kill || exit 2
check_equal "children with an error" 0 "$(tr -cd e <results | wc -c)"
exit "$exit_status"
