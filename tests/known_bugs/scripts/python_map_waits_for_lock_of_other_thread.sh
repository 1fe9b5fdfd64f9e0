#!/bin/bash
# Defect: an item never gets a threading.Lock that another thread of the parent held during the call.
# Expected: the item gets the lock once that thread releases it. The control uses the built-in map.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, os, threading, time
lock = threading.Lock()
lock.acquire()
def release_lock():
    while not os.path.exists("started"):
        time.sleep(0.05)
    lock.release()
def acquire_lock(timeout):
    os.makedirs("started", exist_ok=True)
    return lock.acquire(timeout=timeout)
threading.Thread(target=release_lock, daemon=True).start()
print(list(map(acquire_lock, [3])) if os.environ.get("CONTROL") else flockfork.map(acquire_lock, [3], 1, timeout=120))
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "result of acquire" "[True]" "$actual"
exit "$exit_status"
