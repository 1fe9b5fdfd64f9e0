#!/bin/bash
# Defect: in a task of map, a signal handler without SA_RESTART makes an open by the program's own syscall instruction fail with EINTR.
# Expected: every open succeeds, as in a plain run. The control sets SA_RESTART.
# Symptom: failed opens: expected 0, actual [1-9]
# Race: a signal must arrive during an open.
. "$(dirname "$0")/../setup.sh" --hosts 2
printf '@r\nACGT\n+\nIIII\n' >reads.fq
echo 'long open_inline(const char* path, long flags) {
  long result = 2; /* SYS_open */
  asm volatile("syscall" : "+a"(result) : "D"(path), "S"(flags) : "rcx", "r11", "memory");
  return result;
}' | cc -x c -shared -fPIC -o inline.so - || exit 2
cat >program.py <<'PYTHON'
import ctypes, os, signal, sys
library = ctypes.CDLL("./inline.so")
open(sys.argv[1]).read()
signal.signal(signal.SIGALRM, lambda *arguments: None)
signal.siginterrupt(signal.SIGALRM, not os.environ.get("CONTROL"))
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
failure_count = sum(ctypes.pythonapi.close(library.open_inline(b"/dev/null", os.O_WRONLY)) < 0 for _ in range(2000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(failure_count)
PYTHON
timeout 240 flockfork map --clones 1 --allow-split-dependence --input reads.fq --output out.txt -- /usr/bin/python3 program.py '{}' || exit 2
check_equal "failed opens" 0 "$(<out.txt)"
exit "$exit_status"
