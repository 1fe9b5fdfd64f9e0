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
_SINGLE_RUN_FLAG = 1 << 26  # From src/protocol/task_protocol.h.

_free_memory = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(("free", ctypes.CDLL(None)))


class TaskQueue(contextlib.AbstractContextManager["TaskQueue"]):
    """A standalone queue whose tasks have one run at a time. Its clones end with the `with` block,
    or with the process."""

    def __init__(self, ordered_window_bytes: int, flags: int = 0) -> None:
        self.address = TaskQueueAddress()
        self.on_wait: Callable[[], None] = lambda: None  # Called while receive_value waits.
        self._handle = ctypes.c_void_p()
        self._task = Task()  # Its buffer is reused.
        options = TaskQueueOptions(ordered_window_bytes, flags=flags | _SINGLE_RUN_FLAG)
        check_result(library.ff_open_task_queue(options, self.address, self._handle))
        self._receive_run = partial(
            library.ff_receive_task_run, self._handle, self._task, ctypes.c_size_t(), TaskRun()
        )

    def __exit__(self, *exception_info: object) -> None:
        # If this fails, the queue is lost, which also ends its runs, or belongs to another process.
        library.ff_end_task_runs(self._handle)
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


def claim_task(handle: ctypes.c_void_p, on_wait: Callable[[], None]) -> tuple[int, bytes] | None:
    """Returns the ID and the input of a task, or None once the queue has ended."""
    task = Task()
    if not wait_interruptibly(partial(library.ff_claim_task, handle, task), on_wait=on_wait):
        return None
    data = ctypes.string_at(task.data, task.size)
    _free_memory(task.data)
    return task.id, data


def complete_task(handle: ctypes.c_void_p, task_id: int, output: bytes) -> None:
    check_result(library.ff_complete_task(handle, task_id, output, len(output)))
