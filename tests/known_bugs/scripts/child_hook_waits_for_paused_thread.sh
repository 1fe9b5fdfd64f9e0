#!/bin/bash
# Defect: a parent with shared memory has an after_in_child hook that takes a multiprocessing.Lock, which another thread holds for 50 ms at a time; flockfork.map pauses that thread, so the child deadlocks until the timeout.
# Expected: the map succeeds, as after os.fork. The control has no shared memory.
# Symptom: actual \[Errno 110\] .* timed out
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, mmap, multiprocessing, os, threading, time
shared_memory = None if os.environ.get("CONTROL") else mmap.mmap(-1, 1)
log_lock = multiprocessing.Lock()
parent_pid = os.getpid()
def write_log():
    while True:
        with log_lock:
            time.sleep(0.05)
        time.sleep(0.005)
def log_child_start():
    if os.getppid() == parent_pid:
        with log_lock:
            pass
os.register_at_fork(after_in_child=log_child_start)
threading.Thread(target=write_log, daemon=True).start()
try:
    print([flockfork.map(abs, [-1], 1, timeout=10)[0] for _ in range(3)])
except OSError as error:
    print(error)
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "values" "[1, 1, 1]" "$actual"
exit "${exit_status:?}"
