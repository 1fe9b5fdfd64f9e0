"""Usage: stop_at_call.py PID CALL_INDEX [PATTERN]

Traces a process and its new children, and counts their calls that change or synchronize a
directory entry or a file, or only those whose name and paths match PATTERN. Prints an empty line
once it has attached. Before the call with CALL_INDEX, it stops the caller and PID with SIGSTOP,
prints the caller's process ID and the call, and exits. The call runs after SIGCONT. Prints nothing
more if the process ends first.
"""

import contextlib
import ctypes
import errno
import os
import re
import signal
import sys
from pathlib import Path

RAX, R10, RSI, RDI, ORIG_RAX, RIP = 10, 7, 13, 14, 15, 16  # Indexes in user_regs_struct.
# The name of each call, and the registers of its paths.
CALLS: dict[int, tuple[str, list[int]]] = {
    74: ("fsync", []),
    82: ("rename", [RDI, RSI]),
    83: ("mkdir", [RDI]),
    84: ("rmdir", [RDI]),
    87: ("unlink", [RDI]),
    259: ("mknodat", [RSI]),
    263: ("unlinkat", [RSI]),
    316: ("renameat2", [RSI, R10]),
}
PTRACE_GETREGS, PTRACE_SETREGS, PTRACE_SYSCALL = 12, 13, 24
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
TRACE_OPTIONS = 0x1 | 0x2 | 0x8  # PTRACE_O_TRACESYSGOOD, _TRACEFORK and _TRACECLONE.
WAIT_FOR_THREADS = 0x40000000  # __WALL
SYSCALL_INSTRUCTION_BYTES = 2

libc = ctypes.CDLL(None)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def attach_threads(pid: int) -> None:
    seen_ids: set[int] = set()
    while new_ids := set(map(int, os.listdir(f"/proc/{pid}/task"))) - seen_ids:
        for thread_id in new_ids:
            libc.ptrace(PTRACE_SEIZE, thread_id, None, TRACE_OPTIONS)
            libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        seen_ids |= new_ids


def read_path(thread_id: int, address: int) -> str:
    with open(f"/proc/{thread_id}/mem", "rb", buffering=0) as memory:
        return os.fsdecode(os.pread(memory.fileno(), 4096, address).partition(b"\0")[0])


def stop_at_call(pid: int, call_index: int, pattern: str = "") -> None:
    registers = (ctypes.c_long * 27)()
    while True:
        thread_id, status = os.waitpid(-1, WAIT_FOR_THREADS)
        if not os.WIFSTOPPED(status):
            continue
        signal_number = os.WSTOPSIG(status) if status >> 16 == 0 else 0
        if signal_number == signal.SIGTRAP | 0x80:
            signal_number = 0
            has_registers = libc.ptrace(PTRACE_GETREGS, thread_id, None, registers) == 0
            number = registers[ORIG_RAX]
            if has_registers and registers[RAX] == -errno.ENOSYS and number in CALLS:
                name, indexes = CALLS[number]
                call = " ".join([name, *(read_path(thread_id, registers[i]) for i in indexes)])
                call_index -= re.match(pattern, call) is not None
            if call_index < 0:
                break
        libc.ptrace(PTRACE_SYSCALL, thread_id, None, signal_number)
    # The thread skips the call, takes the signal, and then executes the instruction again.
    registers[RAX], registers[ORIG_RAX] = number, -1
    registers[RIP] -= SYSCALL_INSTRUCTION_BYTES
    libc.ptrace(PTRACE_SETREGS, thread_id, None, registers)
    (caller_pid,) = re.findall(r"Tgid:\s*(\d+)", Path(f"/proc/{thread_id}/status").read_text())
    libc.tgkill(int(caller_pid), thread_id, signal.SIGSTOP)
    os.kill(pid, signal.SIGSTOP)
    print(caller_pid, call)


if __name__ == "__main__":
    attach_threads(int(sys.argv[1]))
    print(flush=True)
    with contextlib.suppress(ChildProcessError):
        stop_at_call(int(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:])
