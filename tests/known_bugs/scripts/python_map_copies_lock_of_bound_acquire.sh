#!/bin/bash
# Defect: a multiprocessing lock of which the parent keeps only the bound acquire is a private copy in each clone.
# Expected: the lock has one holder, or map raises. The control keeps the lock object.
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, multiprocessing, os, sys
lock = multiprocessing.Lock()
acquire = lock.acquire
if not os.environ.get("CONTROL"):
    del lock
try:
    holder_count = sum(flockfork.map(acquire, [False], 1, timeout=120))
except Exception as error:
    print(error, file=sys.stderr)
    holder_count = 0
print(holder_count + acquire(False))
PYTHON
actual=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
check_equal "holders of the lock" 1 "$actual"
exit "$exit_status"
