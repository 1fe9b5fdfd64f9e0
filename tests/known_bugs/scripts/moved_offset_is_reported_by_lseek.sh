#!/bin/bash
# Defect: in Python's map, lseek(2) reports the offset 2**63 - 1 for a file that another thread reads during the capture, so wc counts no bytes.
# Expected: wc counts the remaining bytes or fails. The control's thread does not read.
. "$(dirname "$0")/../setup.sh" --hosts 2
head -c 1000001 /dev/zero >input
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess, threading, time
file = open("input", "rb", buffering=0)
def read_file():
    while os.getenv("CONTROL") or file.read(1):
        time.sleep(0.0005)
def count_bytes(_):
    result = subprocess.run(["wc", "-c"], stdin=file, capture_output=True)
    return result.returncode != 0 or int(result.stdout) > 0
threading.Thread(target=read_file, daemon=True).start()
print(flockfork.map(count_bytes, [0], 1, timeout=120)[0])
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py </dev/null) || exit 2
check_equal "wc counts bytes or fails" True "$actual"
exit "${exit_status:?}"
