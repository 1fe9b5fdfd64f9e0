#!/bin/bash
# Defect: pages fill the queue of a link of 1 Mbit/s, so its host cannot renew its lease and loses its attempt.
# Expected: no clone fails within 25 s. In the control that link has 20 Mbit/s.
# Symptom: failed clones: expected 0, actual [1-9]
# Race: pages must fill the link's queue.
. "$(dirname "$0")/../setup.sh" --hosts 5 --link-mbit 1000 --set standby=false
flockfork local link host2 --link-mbit "$([ -n "$CONTROL" ] && echo 20 || echo 1)" || exit 2
cat >parent.py <<'PYTHON'
import flockfork, hashlib, os
data = os.urandom(2 << 20)
try:
    cluster = flockfork.fork(4, timeout=100, max_attempts=1)
    if cluster.is_clone:
        cluster.commit_result(hashlib.sha256(data).digest())
        os._exit(0)
    print(4 - cluster.join_clones(25))
except TimeoutError:
    print(0)
except flockfork.FlockforkError:
    print(4)
PYTHON
failed_count=$(flockfork run -- python3 parent.py) || exit 2
check_equal "failed clones" 0 "$failed_count"
exit "$exit_status"
