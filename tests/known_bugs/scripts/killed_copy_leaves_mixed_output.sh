#!/bin/bash
# Defect: if map's child is killed too while it copies into an output with a hard link, that file is neither the old nor the new one.
# Expected: the output is intact or complete. The control kills only map.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '>read\nACGT\n' >reads.fa
echo earlier >out.txt && ln out.txt link.txt
flockfork map --clones 1 --input reads.fa --output out.txt -- \
  python3 -c 'import sys; open(sys.argv[1]).read(); print("a" * 199_999_999)' '{}' &
timeout 240 python3 - $! <<'PYTHON' || exit 2
import contextlib, os, select, signal, sys
pid = int(sys.argv[1])
while os.path.getsize("out.txt") == len("earlier\n"):
    os.kill(pid, 0)
with contextlib.suppress(OSError, IndexError):  # The copy can have finished.
    child_fd = os.pidfd_open(int(open(f"/proc/{pid}/task/{pid}/children").read().split()[-1]))
    os.kill(pid, signal.SIGKILL)
    if not os.environ.get("CONTROL"):
        signal.pidfd_send_signal(child_fd, signal.SIGKILL)
    select.select([child_fd], [], [])
PYTHON
wait
check_equal "size of the output" 200000000 "$(stat -c %s out.txt)"
exit "$exit_status"
