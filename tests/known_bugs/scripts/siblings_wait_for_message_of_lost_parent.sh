#!/bin/bash
# Defect: clones that all call receive_message without a timeout wait forever after their parent has died.
# Expected: the calls fail, and the fork ends. The control has one clone.
. "$(dirname "$0")/../setup.sh" --hosts 3
cat >parent.py <<'PYTHON'
import flockfork, os
cluster = flockfork.fork(1 if os.environ.get("CONTROL") else 2, timeout=120)
if not cluster.is_clone:
    print(cluster.fork_id, flush=True)
    os._exit(3)
try:
    cluster.receive_message()
except OSError:
    os._exit(0)
PYTHON
timeout 240 flockfork run -- /usr/bin/python3 parent.py >fork_id
[ $? = 3 ] || exit 2
flockfork wait "$(<fork_id)" --timeout 10
check_equal "exit status of flockfork wait" 0 $?
exit "$exit_status"
