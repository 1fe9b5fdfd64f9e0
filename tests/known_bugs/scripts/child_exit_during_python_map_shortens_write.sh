#!/bin/bash
# Defect: a parent with shared memory calls flockfork.map while its subprocesses exit and a thread is blocked in one write to a pipe; the ignored SIGCHLD ends that write, and the reader silently gets only a part.
# Expected: the parent continues unchanged. The control does not call map.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, mmap, os, subprocess, threading, time
shared_memory = mmap.mmap(-1, 1)
reader = subprocess.Popen("until [ -e mapped ]; do sleep 0.1; done; wc -c", shell=True, stdin=subprocess.PIPE, bufsize=0)
def write_data():
    with reader.stdin:
        reader.stdin.write(b"x" * 1_000_000)
writer = threading.Thread(target=write_data)
writer.start()
time.sleep(0.5)
deadline = time.monotonic() + 10
try:
    while writer.is_alive() and time.monotonic() < deadline:
        # No child exits during Popen, which blocks signals and would have the same effect.
        gate_fd, release_fd = os.pipe()
        children = [subprocess.Popen(f"read line; exec sleep {0.003 * index}", shell=True, stdin=gate_fd) for index in range(80)]
        os.close(gate_fd)
        os.close(release_fd)
        if not os.environ.get("CONTROL"):
            assert flockfork.map(abs, [-1], 1, timeout=120) == [1]
        for child in children:
            child.wait()
finally:
    open("mapped", "w").close()
reader.wait()
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "bytes that the reader received" "1000000" "$actual"
exit "${exit_status:?}"
