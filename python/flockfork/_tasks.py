"""The task calls of libflockfork, as map() and imap() use them."""

import contextlib
import ctypes
import pickle
from collections.abc import Callable
from functools import partial
from typing import Any

from ._buffers import view_memory
from ._library import Task, TaskQueueAddress, TaskQueueOptions, TaskRun
from ._library import check_result, library, wait_interruptibly

MAX_OUTPUT_BYTES = 1 << 30
_MAX_PATH_BYTES = 4096
_FF_TASK_FATAL = 2

_free_memory = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(("free", ctypes.CDLL(None)))


class TaskQueue(contextlib.AbstractContextManager["TaskQueue"]):
    """A standalone queue. Its clones end with the `with` block, or with the process."""

    def __init__(self, ordered_window_bytes: int, flags: int = 0) -> None:
        self.address = TaskQueueAddress()
        self.on_wait: Callable[[], None] = lambda: None  # Called while receive_value waits.
        self._handle = ctypes.c_void_p()
        self._task = Task()  # Its buffer is reused.
        options = TaskQueueOptions(ordered_window_bytes, flags=flags)
        check_result(library.ff_open_task_queue(options, self.address, self._handle))
        self._receive_run = partial(
            library.ff_receive_task_run, self._handle, self._task, ctypes.c_size_t(), TaskRun()
        )

    def __exit__(self, *exception_info: object) -> None:
        library.ff_close_cluster(self._handle)
        _free_memory(self._task.data)

    @property
    def last_task_id(self) -> int:
        """The task whose value, or whose ECANCELED, receive_value has last reported."""
        return int(self._task.id)

    def submit_task(self, data: bytes) -> None:
        wait_interruptibly(partial(library.ff_submit_task, self._handle, data, len(data)))

    def close_tasks(self) -> None:
        check_result(library.ff_close_tasks(self._handle))

    def receive_value(self) -> Any:
        """Returns the next output, unpickled. A task must be outstanding."""
        wait_interruptibly(self._receive_run, on_wait=self.on_wait)
        return pickle.loads(view_memory(self._task.data, self._task.size))


def claim_task(handle: ctypes.c_void_p) -> tuple[int, bytes] | None:
    """Returns the ID and the input of this clone's next task, or None after the last."""
    task = Task()
    if not check_result(library.ff_claim_task(handle, task, -1)):
        return None
    data = ctypes.string_at(task.data, task.size)
    _free_memory(task.data)
    return task.id, data


def cancel_task(handle: ctypes.c_void_p, task_id: int, reason: bytes) -> None:
    check_result(library.ff_fail_task(handle, task_id, _FF_TASK_FATAL, reason))


def find_private_file(handle: ctypes.c_void_p) -> bytes:
    """Returns the path of a written file that only this clone has, or an empty one."""
    path = ctypes.create_string_buffer(_MAX_PATH_BYTES)
    return path.value if library.ff_find_private_file(handle, path, len(path)) > 0 else b""


def complete_task(handle: ctypes.c_void_p, task_id: int, output: bytes) -> None:
    check_result(library.ff_complete_task(handle, task_id, output, len(output)))
