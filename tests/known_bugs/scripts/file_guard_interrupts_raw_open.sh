#!/bin/bash
# Defect: in a task of map, a signal handler without SA_RESTART makes an open that bypasses libc fail with EINTR.
# Expected: every open succeeds, as in a plain run. The control sets SA_RESTART.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '@r\nACGT\n+\nIIII\n' >reads.fq
cat >program.py <<'PYTHON'
import ctypes, os, signal, sys
SYS_OPEN = 2
library = ctypes.CDLL(None)
open(sys.argv[1]).read()
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.siginterrupt(signal.SIGALRM, not os.environ.get("CONTROL"))
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
failure_count = sum(library.close(library.syscall(SYS_OPEN, b"/dev/null", os.O_WRONLY)) < 0 for _ in range(2000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(failure_count)
PYTHON
timeout 240 flockfork map --clones 1 --allow-split-dependence --input reads.fq --output out.txt -- /usr/bin/python3 program.py '{}' || exit 2
check_equal "failed opens" 0 "$(<out.txt)"
exit "$exit_status"
