#!/bin/bash
# Defect: the parent's daemon restarts between two reads of one result. The result never counts as collected, so the fork never expires.
# Expected: the fork expires. The control keeps the daemon running.
# Symptom: max_age_seconds: expected 0, actual [1-9]
. "$(dirname "$0")/../setup.sh" --hosts 2 --set retention.max_age_seconds=1
cat >parent.py <<'PYTHON'
import flockfork, os, subprocess
with flockfork.fork(1, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"result")
    else:
        cluster.join_clones()
        first_part = cluster.read_result(1, 0, 3)
        if not os.environ.get("CONTROL"):
            for fault in ("kill-daemon", "restart"):
                subprocess.run(["flockfork", "local", "fault", "host0", fault], check=True)
        assert first_part + cluster.read_result(1, 3) == b"result"
PYTHON
timeout 240 flockfork run -- /usr/bin/python3 parent.py || exit 2
sleep 18
check_equal "replica files after retention.max_age_seconds" 0 "$(find "$FLOCKFORK_POOL"/host*/data -name 'result-*' | wc -l)"
exit "$exit_status"
