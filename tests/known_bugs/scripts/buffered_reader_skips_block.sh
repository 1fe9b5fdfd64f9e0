#!/bin/bash
# Defect: in Python's map, an item silently skips one buffer of a file whose reader thread has returned from read(2) and waits for the GIL at the fork.
# Expected: the item gets each line that the thread has not counted, or raises OSError. The control's thread is idle during map.
. "$(dirname "$0")/../setup.sh" --hosts 2
seq -f '%07g' 0 999999 >input
cat >parent.py <<'PYTHON'
import collections, flockfork, os, sys, threading, time
def compute_forever():
    while True:
        pass
def read_lines():
    global line_count
    for _ in file:
        line_count += 1
        if is_done.is_set() or (os.getenv("CONTROL") and line_count == 1000):
            return
def count_missing_lines(_):
    try:
        return 1000000 - line_count - file.read().count(b"\n")
    except OSError:
        return "OSError"
for _ in range(int(os.getenv("THREAD_COUNT", 3))):
    threading.Thread(target=compute_forever, daemon=True).start()
outcomes = []
for _ in range(int(os.getenv("CALL_COUNT", 40))):
    file, line_count, is_done = open("input", "rb"), 0, threading.Event()
    thread = threading.Thread(target=read_lines)
    thread.start()
    thread.join(60 if os.getenv("CONTROL") else 0.02)
    outcomes += flockfork.map(count_missing_lines, [0], 1, timeout=120)
    is_done.set()
    thread.join()
print("missing lines:", collections.Counter(outcomes), file=sys.stderr)
print(sum(type(outcome) is int and outcome > 1 for outcome in outcomes))
PYTHON
actual=$(timeout 400 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "calls that silently lose lines" 0 "$actual"
exit "${exit_status:?}"
