#!/bin/bash
# A parent with another running thread and shared memory runs under a tracer that does not follow children; flockfork.map is refused, because the daemon stops the parent's threads.
# Expected: the map runs. The control has no shared memory.
# Symptom: is traced by process
. "$(dirname "$0")/../setup.sh" --hosts 2
cat >parent.py <<'PYTHON'
import flockfork, mmap, os, threading, time
memory = None if os.environ.get("CONTROL") else mmap.mmap(-1, 1)
def wake_periodically():
    while True:
        time.sleep(0.0001)
threading.Thread(target=wake_periodically, daemon=True).start()
try:
    print(flockfork.map(abs, [-1], 1, timeout=120))
except OSError as error:
    print(error)
PYTHON
cat >tracer.c <<'C'
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  int status, pid = fork();
  if (pid == 0) return ptrace(PTRACE_TRACEME, 0, 0, 0) || execv(arguments[1], arguments + 1);
  while (waitpid(pid, &status, 0) == pid && WIFSTOPPED(status))
    ptrace(PTRACE_CONT, pid, 0, WSTOPSIG(status) == SIGTRAP ? 0L : WSTOPSIG(status));
  return status != 0;
}
C
cc tracer.c -o tracer || exit 2
actual=$(timeout 240 flockfork run -- ./tracer /usr/bin/python3 parent.py) || exit 2
check_equal "values" "[1]" "$actual"
exit "$exit_status"
