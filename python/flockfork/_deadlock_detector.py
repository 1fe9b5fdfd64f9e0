"""Fails an item of map() that waits for one of the parent's other threads, which a clone lacks."""

import _thread
import contextlib
import errno
import os
import signal
import time
from pathlib import Path
from typing import NoReturn

_SAMPLE_INTERVAL_SECONDS = 2.0
_SYS_FUTEX = "202"
_FUTEX_PRIVATE_FLAG = 128
_MESSAGE = (
    "deadlock: every thread of the clone waits for another; one cause is a lock, queue or future "
    "that depends on another thread of the parent"
)
_is_signal_pending = False


def start_deadlock_detector() -> None:
    """In the main thread of a clone. The detector's thread is unknown to the threading module."""
    if signal.getsignal(signal.SIGRTMAX) not in (signal.SIG_DFL, _raise_deadlock):
        return
    signal.signal(signal.SIGRTMAX, _raise_deadlock)
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    with contextlib.suppress(RuntimeError):  # The user is at the limit on threads.
        _thread.start_new_thread(_watch_threads, (_thread.get_ident(), _list_signal_handlers()))
    signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)


def _raise_deadlock(*arguments: object) -> NoReturn:
    global _is_signal_pending
    _is_signal_pending = False
    raise OSError(errno.EDEADLK, _MESSAGE)


def is_waiting_for_thread(thread_directory: Path) -> bool:
    """Returns whether only another thread of this process can end that thread's wait."""
    number, *arguments = (thread_directory / "syscall").read_text().split()
    if number != _SYS_FUTEX:
        return False
    operation, timeout_address = int(arguments[1], 16), int(arguments[3], 16)
    return bool(operation & _FUTEX_PRIVATE_FLAG) and timeout_address == 0


def _read_switch_counts() -> list[list[str]] | None:
    """Returns those of the other threads, if only a thread of this process can wake any of them."""
    if signal.getitimer(signal.ITIMER_REAL)[0] > 0:
        return None
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return None  # A child can send a signal.
    counts = []
    for directory in Path("/proc/self/task").iterdir():
        if directory.samefile("/proc/thread-self"):
            continue
        if not is_waiting_for_thread(directory):
            return None
        lines = (directory / "status").read_text(errors="replace").splitlines()
        counts.append([directory.name, *(line for line in lines if "ctxt_switches" in line)])
    return counts


def _list_signal_handlers() -> list[object]:
    return [signal.getsignal(number) for number in range(1, signal.NSIG)]


def _watch_threads(main_thread_id: int, inherited_handlers: list[object]) -> None:
    global _is_signal_pending
    previous_counts = None
    while True:
        time.sleep(_SAMPLE_INTERVAL_SECONDS)
        counts = None
        with contextlib.suppress(OSError, ValueError):  # A thread has exited.
            counts = _read_switch_counts()
        # An item that has installed a handler may be waiting for its signal.
        if counts and counts == previous_counts and _list_signal_handlers() == inherited_handlers:
            if _is_signal_pending:  # Native code has resumed its wait.
                os.write(2, _MESSAGE.encode() + b"\n")
                os.abort()
            _is_signal_pending = True
            signal.pthread_kill(main_thread_id, signal.SIGRTMAX)
        previous_counts = counts
