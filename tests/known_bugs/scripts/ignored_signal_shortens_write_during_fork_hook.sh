#!/bin/bash
# Defect: a parent with shared memory calls flockfork.map, and another thread starts a blocking write during the fork hooks; an ignored signal then ends that write with a partial count.
# Expected: the parent continues unchanged. The control has no shared memory.
# Symptom: expected 1000000, actual \d+
# Race: the signal must arrive during the write.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, mmap, os, subprocess, threading
shared_memory = None if os.environ.get("CONTROL") else mmap.mmap(-1, 1)
reader = subprocess.Popen("until [ -e mapped ]; do sleep 0.1; done; wc -c", shell=True, stdin=subprocess.PIPE, bufsize=0)
sender = subprocess.Popen("read line; for index in $(seq 200); do kill -WINCH $PPID; sleep 0.002; done", shell=True, stdin=subprocess.PIPE)
may_write = threading.Event()
def write_data():
    may_write.wait()
    with reader.stdin:
        reader.stdin.write(b"x" * 1_000_000)
def wait_for_signals():
    may_write.set()
    sender.stdin.close()
    while sender.poll() is None:
        pass
threading.Thread(target=write_data, daemon=True).start()
os.register_at_fork(before=wait_for_signals)
try:
    assert flockfork.map(abs, [-1], 1, timeout=120) == [1]
finally:
    open("mapped", "w").close()
reader.wait()
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "bytes that the reader received" "1000000" "$actual"
exit "${exit_status:?}"
