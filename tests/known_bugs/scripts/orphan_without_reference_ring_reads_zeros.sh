#!/bin/bash
# Defect: without mseal(2), a clone's child that has unmapped the reference ring reads zeros once its init process has closed its files.
# A killed init process does that just before it kills the child. This script holds it in that state with ptrace.
# Expected: the child stays blocked until the kernel kills it. The control keeps the mapping.
if [ -z "${HAS_MSEAL_FILTER:-}" ]; then  # The filter stands for a kernel before Linux 6.10.
  HAS_MSEAL_FILTER=1 exec /usr/bin/python3 - "$0" <<'PYTHON'
import ctypes, errno, os, struct, sys
PR_SET_SECCOMP, SECCOMP_MODE_FILTER, SYS_MSEAL = 22, 2, 462
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, SYS_MSEAL), (6, 0, 0, 0x50000 | errno.ENOSYS), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
if ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, struct.pack("HP", len(instructions), ctypes.addressof(code))):
    sys.exit(2)
os.execv(sys.argv[1], sys.argv[1:])
PYTHON
fi
state_directory=$(realpath "$(dirname "$0")/../../state")
. "$(dirname "$0")/../setup.sh" --hosts 2 --set standby=false --set transport.prefetch=false
cat >guest.c <<'C'
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include "state.h"
static int close_files_of_stopped_process(pid_t pid) {
  struct user_regs_struct registers;
  EXPECT(ptrace(PTRACE_SEIZE, pid, 0L, 0L) == 0 && waitpid(pid, NULL, __WALL) == pid && ptrace(PTRACE_GETREGS, pid, 0L, &registers) == 0);
  registers.rax = SYS_close_range, registers.rdi = registers.rdx = 0, registers.rsi = 1024, registers.orig_rax = -1, registers.rip -= 2;
  return ptrace(PTRACE_SETREGS, pid, 0L, &registers) || ptrace(PTRACE_SINGLESTEP, pid, 0L, 0L) || waitpid(pid, NULL, __WALL) != pid || ptrace(PTRACE_DETACH, pid, 0L, 0L);
}
static __attribute__((noinline)) void read_when_started(volatile char* is_started, volatile char* source, volatile char* report) {
  *report = 'r';
  do usleep(1000); while (!*is_started);
  *report = 's';
  *report = *source ? 'd' : 'z';
}
int main(int argument_count, char** arguments) {
  if (argument_count == 2) return close_files_of_stopped_process(atoi(arguments[1]));
  char* memory = memset(map_memory(64 * kMebibyte, MAP_PRIVATE, -1), 1, 64 * kMebibyte);
  ff_cluster* cluster;
  const int id = fork_clones(1, &cluster);
  if (id == 0 || fork() != 0) return pause();
  char* state = map_memory(kPageSize, MAP_SHARED, open("state", O_RDWR));
  FILE* maps = fopen("/proc/self/maps", "r");
  for (char line[4096]; !getenv("CONTROL") && fgets(line, sizeof line, maps);) {
    if (strstr(line, "[io_uring]")) EXPECT(munmap((void*)strtoul(line, NULL, 16), 1) == 0);
  }
  char scratch = 1;
  read_when_started(&scratch, &scratch, &scratch);  /* Fetches the code. */
  read_when_started(state, memory + 32 * kMebibyte, state + id);
}
C
cc -D_GNU_SOURCE -pthread -I"$state_directory" guest.c -I"$PREFIX/include" -L"$PREFIX/lib" -Wl,-rpath,"$PREFIX/lib" -lflockfork -o guest || exit 2
cat >driver.py <<'PYTHON'
import contextlib, json, mmap, os, select, signal, subprocess, time
from pathlib import Path
def list_children(pid):
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            yield from [(int(child), Path(f"/proc/{child}/comm").read_text()) for child in path.read_text().split()]
def wait_until(predicate, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not predicate() and time.monotonic() < deadline:
        time.sleep(0.01)
    return predicate()
Path("state").write_bytes(bytes(2))
state = mmap.mmap(os.open("state", os.O_RDWR), 2)
with contextlib.ExitStack() as cleanup:
    cleanup.callback(subprocess.Popen(["flockfork", "run", "--", "./guest"], stdout=subprocess.DEVNULL).terminate)
    assert wait_until(lambda: state[1:] == b"r")
    daemon_pid = {row["host"]: row["pid"] for row in json.loads(subprocess.check_output(["flockfork", "local", "status", "--json"]))}["host1"]
    init_pid = next(pid for pid, _ in list_children(daemon_pid) for _, name in list_children(pid) if name == "guest\n")
    os.kill(init_pid, signal.SIGSTOP)
    cleanup.callback(os.kill, init_pid, signal.SIGKILL)
    assert wait_until(lambda: ") T " in Path(f"/proc/{init_pid}/stat").read_text())
    for pid in [daemon_pid, *(child for child, _ in list_children(init_pid))]:
        pidfd = os.pidfd_open(pid)
        os.kill(pid, signal.SIGKILL)
        select.select([pidfd], [], [])
    state[0] = 1
    # The call is repeated, because the kernel frees the ring only after its creator has run again.
    wait_until(lambda: subprocess.run(["./guest", str(init_pid)], check=True) and state[1:] == b"z", timeout_seconds=5)
    print(int(state[1:] == b"z"))
PYTHON
actual=$(timeout 240 /usr/bin/python3 driver.py) || exit 2
check_equal "a child has read a zero" 0 "$actual"
exit "$exit_status"
