"""The ctypes binding of libflockfork. include/flockfork.h has the semantics."""

import ctypes
import errno
import math
import os
import shutil
import time
from collections import deque
from collections.abc import Callable
from ctypes import POINTER, c_char, c_char_p, c_int, c_size_t, c_ssize_t, c_uint32, c_uint64
from ctypes import c_int64, c_void_p
from pathlib import Path
from typing import Any, cast

from .errors import create_error, use_python_terms

FF_FORK_DETACH_DESCRIPTORS = 4
FF_FORK_ELASTIC = 8
FF_FORK_CALLING_THREAD = 16
FF_FORK_FILE_TIME = 256
FF_FORK_CANCELLABLE = 32
FF_FORK_KEEP_PROCESS_ID = 128
_LIBRARY_NAME = "libflockfork.so.0"
# Python runs signal handlers, and so raises KeyboardInterrupt, only between library calls.
_SIGNAL_CHECK_INTERVAL_SECONDS = 0.25

ForkFunction = ctypes.CFUNCTYPE(c_int)
CancellationCheck = ctypes.CFUNCTYPE(c_int)


class ForkOptions(ctypes.Structure):
    _fields_ = [
        ("clone_count", c_uint32),
        ("min_clone_count", c_uint32),
        ("max_attempts", c_uint32),
        ("timeout_ms", c_uint32),
    ]


class MemberRecord(ctypes.Structure):
    _fields_ = [
        ("state", c_int),
        ("attempt", c_uint32),
        ("host_name", c_char * 64),
        ("failure_reason", c_char * 192),
    ]


class Task(ctypes.Structure):
    _fields_ = [("id", c_uint64), ("data", c_void_p), ("size", c_size_t)]


class TaskRun(ctypes.Structure):
    _fields_ = [
        ("clone_id", c_uint32),
        ("run_count", c_uint32),
        ("host_name", c_char * 64),
        ("assigned_unix_us", c_int64),
        ("finished_unix_us", c_int64),
        ("execution_us", c_int64),
    ]


class TaskQueueOptions(ctypes.Structure):
    _fields_ = [
        ("ordered_window_bytes", c_uint64),
        ("max_input_bytes", c_uint64),
        ("flags", c_uint64),
    ]


class TaskQueueAddress(ctypes.Structure):
    _fields_ = [("host_name", c_char * 64), ("queue_id", c_uint64)]


class ForkAttributes(ctypes.Structure):
    _fields_ = [
        ("flags", c_uint32),
        ("core_count", c_uint32),
        ("memory_bytes", c_uint64),
        ("queue_timeout_ms", c_uint64),
        ("label", c_char_p),
        ("clone_hosts", c_char_p),
        ("task_queue", POINTER(TaskQueueAddress)),
        ("fork_function", ForkFunction),
        ("is_cancelled", CancellationCheck),
        ("file_time_ns", ctypes.c_int64),
    ]


# The return type, followed by the parameter types.
_SIGNATURES: dict[str, tuple[type | None, ...]] = {
    "ff_fork_with_attributes": (
        c_int, POINTER(ForkOptions), POINTER(ForkAttributes), POINTER(c_void_p)
    ),
    "ff_close_cluster": (None, c_void_p),
    "ff_get_last_error": (c_char_p,),
    "ff_get_fork_id": (c_char_p, c_void_p),
    "ff_get_member_id": (c_int, c_void_p),
    "ff_get_attempt": (c_int, c_void_p),
    "ff_get_clone_ids": (c_int, c_void_p, c_void_p, c_size_t),
    "ff_get_member": (c_int, c_void_p, c_uint32, POINTER(MemberRecord)),
    "ff_join_clones": (c_int, c_void_p, c_int),
    "ff_kill_clones": (c_int, c_void_p),
    "ff_send_message": (c_int, c_void_p, c_uint32, c_void_p, c_size_t),
    "ff_receive_message": (c_ssize_t, c_void_p, POINTER(c_uint32), c_void_p, c_size_t, c_int),
    "ff_poll_message": (c_ssize_t, c_void_p, POINTER(c_uint32), c_void_p, c_size_t, c_int),
    "ff_wait_barrier": (c_int, c_void_p, c_int),
    "ff_poll_barrier": (c_int, c_void_p, c_int),
    "ff_open_task_queue": (
        c_int, POINTER(TaskQueueOptions), POINTER(TaskQueueAddress), POINTER(c_void_p)
    ),
    "ff_become_task_child": (c_int, c_void_p, c_uint32),
    "ff_end_task_child": (c_int, c_void_p, c_int, c_int, c_char_p, c_int),
    "ff_find_file_after_task": (c_ssize_t, c_void_p, c_uint64, c_void_p, c_size_t),
    "ff_get_wait_reason": (c_ssize_t, c_void_p, c_void_p, c_size_t),
    "ff_submit_task": (c_int64, c_void_p, c_void_p, c_size_t, c_int),
    "ff_close_tasks": (c_int, c_void_p),
    "ff_end_task_runs": (c_int, c_void_p),
    "ff_hide_sqlite_files": (c_int, c_void_p),
    "ff_claim_task": (c_int, c_void_p, POINTER(Task), c_int),
    "ff_complete_task": (c_int, c_void_p, c_uint64, c_void_p, c_size_t),
    "ff_receive_task_run": (
        c_int, c_void_p, POINTER(Task), POINTER(c_size_t), POINTER(TaskRun), c_int
    ),
    "ff_commit_result": (c_int, c_void_p, c_void_p, c_size_t),
    "ff_commit_result_file": (c_int, c_void_p, c_int),
    "ff_read_result": (c_ssize_t, c_void_p, c_uint32, c_uint64, c_void_p, c_size_t),
    "ff_discard_memory": (c_int, c_void_p, c_size_t),
    "ff_register_clone_hook": (c_int, c_void_p, c_void_p),
    "ff_mark_scratch": (c_int, c_void_p, c_size_t),
    "ff_prefetch_memory": (c_int, c_void_p, c_size_t),
}


def _find_library() -> str:
    """The library must match the daemon, so it comes from the host's installation, not from pip."""
    # CMake installs the package in PREFIX/lib/python3/dist-packages, and the library in PREFIX/lib.
    directories = [Path(__file__).parent / "../../.."]
    if launcher_directory := os.environ.get("FLOCKFORK_LIBRARY_DIRECTORY"):
        directories.append(Path(launcher_directory))
    if command_path := shutil.which("flockfork"):
        directories.append(Path(command_path).resolve().parent / "../lib")
    paths = [(directory / _LIBRARY_NAME).resolve() for directory in directories]
    return next((str(path) for path in paths if path.exists()), _LIBRARY_NAME)


class _Library:
    """Loads libflockfork at the first call, so that the package can be imported without it."""

    def __getattr__(self, function_name: str) -> Callable[..., Any]:
        if function_name not in _SIGNATURES:
            raise AttributeError(function_name)
        try:
            loaded = ctypes.CDLL(_find_library())
        except OSError as error:
            advice = "install Flockfork on this host, or put its `flockfork` command in PATH"
            raise create_error(errno.ELIBACC, f"{error}; {advice}") from None
        for name, (return_type, *parameter_types) in _SIGNATURES.items():
            function = getattr(loaded, name)
            function.restype = return_type
            function.argtypes = parameter_types
            setattr(self, name, function)
        return cast(Callable[..., Any], getattr(loaded, function_name))


library = _Library()


def check_result(result: int) -> int:
    """Returns `result`, the value of a library call, or raises its error."""
    if result >= 0:
        return result
    message = library.ff_get_last_error().decode(errors="replace")
    raise create_error(-result, use_python_terms(message))


def check_range(name: str, value: float, maximum: int) -> None:
    if not 0 <= value <= maximum:
        raise create_error(errno.EINVAL, f"{name}={value} is outside the range 0 to {maximum}")


def convert_to_uint32(name: str, value: int) -> int:
    """Returns `value`. ctypes would silently truncate one that is out of range."""
    check_range(name, value, 2**32 - 1)
    return value


def wait_interruptibly(
    call: Callable[[int], int],
    timeout: float | None = None,
    on_wait: Callable[[], None] = lambda: None,
    keep_result: Callable[[int], None] = lambda result: None,
) -> int:
    """Repeats `call(timeout_ms)` with short timeouts, and returns its checked result.

    If a signal handler raises although the call has succeeded, `keep_result` gets the result.
    """
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    results: deque[int] = deque(maxlen=1)
    try:
        while True:
            seconds = min(max(deadline - time.monotonic(), 0), _SIGNAL_CHECK_INTERVAL_SECONDS)
            # No bytecode, and so no handler, runs between the call and the storing of its result.
            results.extend(map(call, [math.ceil(seconds * 1000)]))
            if results[0] != -errno.ETIMEDOUT or time.monotonic() >= deadline:
                return check_result(results[0])
            on_wait()
    except BaseException:
        if results and results[0] >= 0:
            keep_result(results[0])
        raise
