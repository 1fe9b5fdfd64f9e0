#!/bin/bash
# Defect: clones that all wait for a message of their dead parent wait forever if they have a SIGALRM handler, although no alarm is pending.
# Expected: the calls fail, and the fork ends. The control installs no handler.
# Symptom: flockfork wait: expected 0, actual 124
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.py <<'PYTHON'
import flockfork, os, signal
cluster = flockfork.fork(2, timeout=120)
if not cluster.is_clone:
    print(cluster.fork_id, flush=True)
    os._exit(0)
if not os.environ.get("CONTROL"):
    signal.signal(signal.SIGALRM, print)
try:
    cluster.receive_message()
except OSError:
    os._exit(0)
PYTHON
fork_id=$(timeout 240 flockfork run -- /usr/bin/python3 parent.py) || exit 2
flockfork wait "$fork_id" --timeout 8
check_equal "exit status of flockfork wait" 0 $?
exit "$exit_status"
