"""The processes in which a clone of map() runs items. See journal/python-map-processes.md.

The clone runs no item. It forks task children (src/protocol/task_protocol.h), each of which claims
tasks from the daemon by itself, and reports their exits.
"""

import contextlib
import ctypes
import mmap
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NoReturn

from ._file_offsets import FileOffsets
from ._library import check_result, library
from ._process_limit import ProcessLimit, ProcessRequest
from ._tasks import claim_task
from .cluster import Cluster, exit_clone

_MAX_CLONE_ID = 1024
_MIN_POLL_INTERVAL_SECONDS = 0.001
_START_POLL_INTERVAL_SECONDS = 0.004
_MAX_POLL_INTERVAL_SECONDS = 0.1
_SIGACTION_BYTES = 152
_RLIMIT_LOCKS = 10
_OUT_OF_MEMORY, _HOST_FAULT = 1, 2  # ChildOutcome in src/protocol/task_protocol.h.

# The indexes of StatusPage.fields. The clone writes the command, and the process the others.
ITEM_FIELD, _STATE_FIELD, _TASK_COUNT_FIELD, _COMMAND_FIELD = range(4)
NO_ITEM, INITIALIZER = -1, -2  # Values of ITEM_FIELD besides an item's index.
_WAITING, _RUNNING, _QUEUE_ENDED = range(3)
_CLAIM, _PAUSE, _EXIT = range(3)

# Unlike os.fork, it runs no Python hook in the clone. It keeps the interpreter lock.
_C_LIBRARY = ctypes.PyDLL(None, use_errno=True)


class StatusPage:
    """Memory that a clone shares with one of its processes, and can read after a crash. A socket
    would make an item's own fork() fail."""

    def __init__(self) -> None:
        self.memory = mmap.mmap(-1, mmap.PAGESIZE)
        self.fields = memoryview(self.memory).cast("q")
        self.fields[ITEM_FIELD] = NO_ITEM

    def claim_tasks(self, cluster: Cluster) -> Iterator[tuple[int, bytes]]:
        """In the process. Yields the ID and the input of each task."""
        while True:
            self._obey_command()
            if (task := claim_task(cluster.handle, self._obey_command)) is None:
                self.fields[_STATE_FIELD] = _QUEUE_ENDED
                return
            self.fields[_STATE_FIELD] = _RUNNING
            self.fields[_TASK_COUNT_FIELD] += 1
            yield task
            self.fields[_STATE_FIELD] = _WAITING

    def _obey_command(self) -> None:
        while self.fields[_COMMAND_FIELD] == _PAUSE:
            time.sleep(_MAX_POLL_INTERVAL_SECONDS)
        if self.fields[_COMMAND_FIELD] == _EXIT:
            exit_clone(None, completes_files=False)

    def describe_item(self) -> bytes:
        item_index = self.fields[ITEM_FIELD]
        if item_index == INITIALIZER:
            return b"the initializer"
        return b"" if item_index == NO_ITEM else b"item %d" % item_index


@dataclass
class _Process:
    index: int  # The number of processes that the clone has started before it.
    page: StatusPage
    polled_task_count: int = 0
    has_had_sibling: bool = False  # The kernel can kill several for one lack of memory.

    def poll_is_busy(self) -> bool:
        """Returns whether it has had a task since the last call."""
        previous_count = self.polled_task_count
        self.polled_task_count = self.page.fields[_TASK_COUNT_FIELD]
        is_running = self.page.fields[_STATE_FIELD] == _RUNNING
        return is_running or self.polled_task_count != previous_count


class ItemProcesses:
    """Created in a clone. Each process calls `execute_tasks` with its argument of the clone hooks
    and its page."""

    def __init__(
        self,
        cluster: Cluster,
        request: ProcessRequest,
        parent_pid: int,
        execute_tasks: Callable[[int, StatusPage], None],
    ) -> None:
        self._cluster = cluster
        self._limit = ProcessLimit(request)
        self._parent_pid = parent_pid
        self._execute_tasks = execute_tasks
        self._file_offsets = FileOffsets()
        self._processes: dict[int, _Process] = {}  # By process ID, oldest first.
        self._started_count = 0
        # The clone of an item's own map() has inherited the marker of that item's process.
        resource.setrlimit(_RLIMIT_LOCKS, (resource.getrlimit(_RLIMIT_LOCKS)[1],) * 2)
        self._signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        # An ignored SIGCHLD would discard the exit statuses.
        self._child_action = ctypes.create_string_buffer(_SIGACTION_BYTES)
        _C_LIBRARY.sigaction(signal.SIGCHLD, bytes(_SIGACTION_BYTES), self._child_action)

    def supervise_processes(self) -> NoReturn:
        interval_seconds = _MIN_POLL_INTERVAL_SECONDS
        while True:
            if self._adjust_processes():
                interval_seconds = _MIN_POLL_INTERVAL_SECONDS
            signal.sigtimedwait([signal.SIGCHLD], interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_POLL_INTERVAL_SECONDS)
            if self._limit.is_starting():
                interval_seconds = min(interval_seconds, _START_POLL_INTERVAL_SECONDS)
            while self._processes and (child := os.waitpid(-1, os.WNOHANG))[0] != 0:
                self._handle_exit(*child)

    def _adjust_processes(self) -> bool:
        """Returns whether it has started one."""
        processes = list(self._processes.values())
        busy_count = sum(process.poll_is_busy() for process in processes)
        new_count = sum(process.polled_task_count == 0 for process in processes)
        # While a process starts, it is runnable without a task.
        limit = self._limit.measure_limit(busy_count and busy_count + new_count)
        for rank, process in enumerate(processes):
            command = _CLAIM if rank < limit else _PAUSE if rank < self._limit.max_count else _EXIT
            process.page.fields[_COMMAND_FIELD] = command
        if busy_count < len(processes) or len(processes) >= limit:
            return False
        # The count at most doubles, because one more item can occupy many cores.
        for _ in range(min(max(len(processes), 1), limit - len(processes))):
            self._start_process()
        return True

    def _start_process(self) -> None:
        process = _Process(self._started_count, StatusPage())
        pid = _C_LIBRARY.fork()
        error_number = ctypes.get_errno()
        process.page.memory.madvise(mmap.MADV_DONTFORK)
        if pid == 0:
            self._run_process(process)
        if pid == self._parent_pid:  # A random generator would not notice that fork.
            os.waitpid(pid, 0)
        elif pid > 0:
            self._processes[pid] = process
            self._started_count += 1
            for each_process in self._processes.values():
                each_process.has_had_sibling |= len(self._processes) > 1
        elif self._processes:
            self._limit.max_count = len(self._processes)
        else:
            raise OSError(error_number, f"fork failed: {os.strerror(error_number)}")

    def _run_process(self, process: _Process) -> NoReturn:
        try:
            if os.getpid() == self._parent_pid:
                os._exit(0)
            self._file_offsets.reopen_files(may_keep_originals=not self._processes)
            _C_LIBRARY.sigaction(signal.SIGCHLD, self._child_action, None)
            signal.pthread_sigmask(signal.SIG_SETMASK, self._signal_mask)
            hook_id = self._cluster.member_id + _MAX_CLONE_ID * process.index
            # The first process continues from the clone's call of the native hooks.
            native_hook_id = hook_id if process.index > 0 else 0
            check_result(library.ff_become_task_child(self._cluster.handle, native_hook_id))
            self._execute_tasks(hook_id, process.page)
        except BaseException as error:
            exit_clone(error, completes_files=False)
        exit_clone(None, completes_files=False)  # map() may have returned.

    def _handle_exit(self, pid: int, wait_status: int) -> None:
        if (process := self._processes.pop(pid, None)) is None:  # A native hook has started it.
            return
        fields, other_count = process.page.fields, len(self._processes)
        if fields[_STATE_FIELD] == _QUEUE_ENDED:
            self._exit_with_status(0)
        outcome = check_result(library.ff_end_task_child(
            self._cluster.handle, pid, wait_status, process.page.describe_item(),
            process.has_had_sibling and not self._limit.is_fixed,
        ))
        if outcome == _HOST_FAULT:
            self._exit_with_status(wait_status or signal.SIGKILL)
        if fields[_COMMAND_FIELD] == _EXIT:
            return
        if outcome == _OUT_OF_MEMORY:
            self._limit.max_count = min(self._limit.max_count, max((other_count + 1) // 2, 1))
        if fields[_TASK_COUNT_FIELD] == 0:  # As a hook has failed, so would its successor.
            if other_count == 0:
                self._exit_with_status(wait_status)
            self._limit.max_count = min(self._limit.max_count, other_count)

    def _exit_with_status(self, wait_status: int) -> NoReturn:
        for pid in self._processes:  # The snapshot of an item's fork can keep the namespace.
            with contextlib.suppress(PermissionError):  # The initializer has changed its user.
                os.kill(pid, signal.SIGKILL)
        exit_code = os.waitstatus_to_exitcode(wait_status)
        if exit_code < 0:
            _C_LIBRARY.sigaction(-exit_code, bytes(_SIGACTION_BYTES), None)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-exit_code])
            signal.raise_signal(-exit_code)
        os._exit(exit_code)
