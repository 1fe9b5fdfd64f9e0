"""The processes in which a clone of map() runs items. See journal/python-map-processes.md.

The clone runs no item. It forks the processes, and has one thread for each that relays its tasks.
"""

import contextlib
import glob
import os
import signal
import socket
import threading
from collections import Counter
from collections.abc import Callable
from typing import NoReturn

from ._file_offsets import FileOffsets
from ._tasks import cancel_task, claim_task, complete_task, find_private_file
from .cluster import Cluster, exit_clone

_HEADER_BYTES = 8
_CANCELLATION_PREFIX = b"!"  # No pickled output starts with it.
_MIN_SAMPLE_INTERVAL_SECONDS = 0.005
_MAX_SAMPLE_INTERVAL_SECONDS = 0.25


class Channel:
    """One end of the socket pair between a clone and one of its processes."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setblocking(True)  # The program can have set a default timeout.
        self.connection = connection

    def send_message(self, message: bytes) -> None:
        header = len(message).to_bytes(_HEADER_BYTES, "little")
        self.connection.sendall(header + message, socket.MSG_NOSIGNAL)

    def receive_message(self) -> bytes:
        return self._receive_bytes(int.from_bytes(self._receive_bytes(_HEADER_BYTES), "little"))

    def request_private_file(self) -> bytes:
        """In an item's process. Returns the path from find_private_file, once for each clone."""
        self.send_message(b"")
        return self.receive_message()

    def cancel_task(self, reason: str) -> None:
        """In an item's process, which must then exit. The task gets no further run."""
        self.send_message(_CANCELLATION_PREFIX + reason.encode())
        self.receive_message()

    def _receive_bytes(self, size: int) -> bytes:
        chunks = []
        while size > 0:
            if not (chunk := self.connection.recv(size, socket.MSG_WAITALL)):
                raise ConnectionResetError("the channel between a clone and its process is closed")
            chunks.append(chunk)
            size -= len(chunk)
        return b"".join(chunks)


def _count_runnable_threads() -> Counter[int]:
    """For each other process in the clone's PID namespace, which includes items' subprocesses."""
    thread_counts: Counter[int] = Counter()
    for path in glob.glob("/proc/[0-9]*/task/*/stat"):
        with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
            if file.read().rpartition(b") ")[2].startswith(b"R"):
                thread_counts[int(path.split("/")[2])] += 1
    del thread_counts[os.getpid()]
    return thread_counts


def _exit_with_status(wait_status: int) -> NoReturn:
    exit_code = os.waitstatus_to_exitcode(wait_status)
    if exit_code < 0:
        with contextlib.suppress(OSError):  # SIGKILL has no handler.
            signal.signal(-exit_code, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [-exit_code])
        signal.raise_signal(-exit_code)
    os._exit(exit_code)


class ItemProcesses:
    """If a process ends, the clone ends in the same way, so the daemon handles every crash."""

    def __init__(self, cluster: Cluster, execute_tasks: Callable[[Channel], None]) -> None:
        self._cluster = cluster
        self._execute_tasks = execute_tasks
        self._file_offsets = FileOffsets()
        self._channels: dict[int, Channel] = {}  # By process ID.
        self._running_task_ids: set[int] = set()
        self._process_limit = 0  # Only processes with a lower index get further tasks.
        self._limit_changed = threading.Condition()
        self._file_report_lock = threading.Lock()  # Stays locked after the only report.
        self._signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._ignores_children = signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN
        if self._ignores_children:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)

    def run_tasks(self, core_count: int, process_count: int | None) -> NoReturn:
        """Without `process_count`, keeps about one thread runnable for each core."""
        host_core_count = len(os.sched_getaffinity(0))
        core_count = min(core_count or host_core_count, host_core_count)
        if not self._file_offsets.can_reopen_files():
            process_count = 1
        self._set_process_limit(process_count or 1)
        threads_per_item = 1.0
        interval_seconds = _MIN_SAMPLE_INTERVAL_SECONDS
        while True:
            self._check_processes(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_SAMPLE_INTERVAL_SECONDS)
            running_count = len(self._running_task_ids)
            if process_count is not None or running_count == 0:
                continue
            thread_counts = _count_runnable_threads()
            # Short tasks start and end during the count.
            item_count = max(running_count, len(thread_counts.keys() & self._channels.keys()))
            sample = max(thread_counts.total() / item_count, 1)
            threads_per_item = max(sample, (threads_per_item + sample) / 2)
            limit = max(round(core_count / threads_per_item), 1)
            # The count at most doubles, because one more process can occupy many cores.
            limit = min(limit, max(2 * running_count, self._process_limit))
            if limit > len(self._channels):
                interval_seconds = _MIN_SAMPLE_INTERVAL_SECONDS
            self._set_process_limit(limit)

    def _check_processes(self, timeout: float) -> None:
        if signal.sigtimedwait([signal.SIGCHLD], timeout) is None:
            return
        for pid in self._channels:
            exited_pid, wait_status = os.waitpid(pid, os.WNOHANG)
            if exited_pid != 0:
                _exit_with_status(wait_status)

    def _set_process_limit(self, limit: int) -> None:
        with self._limit_changed:
            self._process_limit = limit
            self._limit_changed.notify_all()
        for index in range(len(self._channels), limit):
            threading.Thread(target=self._relay_tasks, args=(index, self._start_process())).start()

    def _start_process(self) -> Channel:
        clone_end, process_end = map(Channel, socket.socketpair())
        if (pid := os.fork()) == 0:
            with self._cluster:  # Exits the process.
                for channel in (clone_end, *self._channels.values()):
                    channel.connection.close()
                if self._channels:  # The first process keeps the clone's offsets.
                    self._file_offsets.reopen_files()
                if self._ignores_children:
                    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
                signal.pthread_sigmask(signal.SIG_SETMASK, self._signal_mask)
                self._execute_tasks(process_end)
        process_end.connection.close()
        self._channels[pid] = clone_end
        return clone_end

    def _take_private_file(self) -> bytes:
        path = b"" if self._file_report_lock.locked() else find_private_file(self._cluster.handle)
        return path if path and self._file_report_lock.acquire(blocking=False) else b""

    def _relay_tasks(self, index: int, channel: Channel) -> None:
        handle = self._cluster.handle
        try:
            while True:
                with self._limit_changed:
                    self._limit_changed.wait_for(lambda: index < self._process_limit)
                if (task := claim_task(handle)) is None:
                    exit_clone(None)
                task_id, data = task
                self._running_task_ids.add(task_id)
                try:
                    channel.send_message(data)
                    while not (output := channel.receive_message()):
                        channel.send_message(self._take_private_file())
                    if output.startswith(_CANCELLATION_PREFIX):
                        cancel_task(handle, task_id, output.removeprefix(_CANCELLATION_PREFIX))
                        channel.send_message(b"")
                        return
                except ConnectionError:  # _check_processes ends the clone.
                    return
                complete_task(handle, task_id, output)
                self._running_task_ids.discard(task_id)
        except BaseException as error:
            exit_clone(error)
