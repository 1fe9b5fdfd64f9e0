#!/bin/bash
# Defect: a clone forks and fails, and the outer fork ends. The nested clone then cannot read a file that the outer fork served.
# Expected: it reads the file. In the control the first clone does not fail.
# Without trust_file_timestamps, the nested fork would copy a file that has changed in the last 60 s.
. "$(dirname "$0")/../setup.sh" --hosts 4 --set standby=false --set cache.limit_mib=8 --set trust_file_timestamps=true --set source_timeout_seconds=10
cat >parent.py <<'PYTHON'
import os, pathlib, time
import flockfork
file = open("input", "rb", buffering=0)
os.unlink("input")
time.sleep(1)
outer = flockfork.fork(1, timeout=120)
if not outer.is_clone:
    outer.join_clones()
elif not os.path.exists("fork_id"):
    nested = flockfork.fork(1, timeout=120, max_attempts=1)
    if not nested.is_clone:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # As memory pressure does.
        pathlib.Path("fork_id").write_text(nested.fork_id)
        os._exit(not os.environ.get("CONTROL"))
    while not os.path.exists("start"):
        time.sleep(0.05)
    os._exit(len(file.read()) != 200 << 20)
os._exit(0)
PYTHON
head -c $((200 << 20)) /dev/urandom >input
timeout 240 flockfork run -- python3 parent.py && sleep 5 && touch start || exit 2
flockfork wait "$(cat fork_id)" --timeout 120
check_equal "exit status of flockfork wait" 0 $?
exit "$exit_status"
