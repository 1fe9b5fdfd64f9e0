"""The parent's side of map() and imap(): its forks, and the exchange of tasks."""

import contextlib
import ctypes
import dataclasses
import errno
import itertools
import linecache
import logging
import math
import re
import sys
import time
from collections.abc import Callable, Generator, Iterator, Sequence
from functools import partial
from typing import Any

from ._clone_output import Call, CloneOutput
from ._inherited_files import InheritedFiles
from ._item_failure import ItemFailure
from ._library import TaskQueueAddress, library
from ._map_fork import ForkRequest, WaitReporter
from ._map_worker import Worker
from ._openmp_locks import empty_free_lists
from ._retained_process import RetainedProcess
from ._tasks import TaskQueue
from .cluster import Cluster, exit_clone, flush_standard_streams
from .errors import FlockforkError, create_error

# Yields an empty list once it has forked, and then the values of each task.
_Batches = Generator[list[Any], None, None]

_TASKS_PER_CLONE = 128
_TASKS_PER_PROCESS = 32
# Below the limit at which ff_submit_task blocks.
_MAX_OUTSTANDING_TASK_COUNT = 32768
_RECOVERY_TIMEOUT_SECONDS = 15.0
_RECOVERY_INTERVAL_SECONDS = 0.2
_CONNECTION_ERRNOS = (errno.ECONNRESET, errno.ECONNREFUSED)
_SNAPSHOT_LOSS_TEXT = "snapshot process was killed"  # From src/store/fork_state.h.
_IGNORE_DRAIN_FLAG = 64  # From src/protocol/guest_protocol.h.
_RESET_IF_ABANDONED_FLAG = 1 << 29  # From src/protocol/task_protocol.h.


class MapJob:
    """Its generators end early at the first failed item, and set `failure`."""

    def __init__(
        self,
        function: Callable[[Any], object],
        items: Sequence[Any],
        initialize: Callable[[], object] | None,
        request: ForkRequest,
    ) -> None:
        self.failure: ItemFailure | None = None
        self._request = request
        self._remaining_indices = range(len(items))
        flush_standard_streams()
        # A warning in an item quotes the script, which can be saved after the fork.
        linecache.getlines(getattr(sys.modules.get("__main__"), "__file__", None) or "")
        empty_free_lists()
        self._worker = Worker(function, items, initialize, InheritedFiles(), CloneOutput())
        self._start_time_ns = time.time_ns()
        self._cluster: Cluster | None = None
        self._retained_process: RetainedProcess | None = None

    def run_once(self, ordered_window_bytes: int) -> _Batches:
        if not self._remaining_indices:
            return
        with contextlib.ExitStack() as resources:
            queue = resources.enter_context(TaskQueue(ordered_window_bytes))
            resources.callback(self._close_cluster)
            self._fork_clones(queue.address)
            self._worker.files.release_files()
            yield from self._exchange_tasks(queue, WaitReporter(self._describe_wait))

    def run_with_recovery(self) -> _Batches:
        """Forks again after the loss of the daemon or of the snapshot."""
        if not self._remaining_indices:
            return
        with RetainedProcess(self) as process, contextlib.ExitStack() as job_resources:
            job_resources.callback(self._close_cluster)
            resources = job_resources.enter_context(contextlib.ExitStack())
            self._retained_process = process
            wait_start_time = time.monotonic()
            queue = resources.enter_context(TaskQueue(0, _RESET_IF_ABANDONED_FLAG))
            reporter = WaitReporter(self._describe_wait)
            for restart_count in itertools.count():
                try:
                    if restart_count == 0:
                        self._fork_first_clones(process, queue.address)
                    yield from self._exchange_tasks(queue, reporter)
                    return
                except FlockforkError as error:
                    if error.errno not in _CONNECTION_ERRNOS:
                        raise
                    logging.getLogger("flockfork").warning(
                        "flockfork: %s; forking again", error.strerror
                    )
                # A job that has outlasted its queue timeout has started too.
                if reporter.has_started or self._get_queue_timeout(wait_start_time) == 0:
                    wait_start_time = time.monotonic()
                queue = self._restart_job(process, resources, wait_start_time)
                reporter = WaitReporter(partial(process.call_method, "_describe_wait"))

    def _fork_first_clones(self, process: RetainedProcess, address: TaskQueueAddress) -> None:
        try:
            self._fork_clones(address, partial(process.start_process, self._close_cluster))
        finally:
            self._worker.files.release_files()
        with contextlib.suppress(FlockforkError):  # Only a later fork needs that process.
            process.call_method("_copy_writable_files")

    def _get_queue_timeout(self, wait_start_time: float) -> float | None:
        if self._request.queue_timeout is None:
            return None
        return max(wait_start_time + self._request.queue_timeout - time.monotonic(), 0)

    def _restart_job(
        self, process: RetainedProcess, resources: contextlib.ExitStack, wait_start_time: float
    ) -> TaskQueue:
        timeout = self._request.queue_timeout
        daemon_deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        while True:
            attempt_time = time.monotonic()
            resources.close()
            try:
                queue = resources.enter_context(TaskQueue(0, _RESET_IF_ABANDONED_FLAG))
                self._close_lost_fork()
                process.call_method(
                    "_fork_again", bytes(queue.address), self._remaining_indices,
                    self._get_queue_timeout(wait_start_time),
                )
                return queue
            except FlockforkError as error:
                # Unlike an outage of the daemon, that loss can recur in every capture.
                if error.errno in _CONNECTION_ERRNOS and _SNAPSHOT_LOSS_TEXT not in str(error):
                    renewed_deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
                    deadline = max(deadline, min(renewed_deadline, daemon_deadline))
                if attempt_time >= deadline or error.errno in (errno.ESTALE, errno.EHOSTDOWN):
                    raise
            time.sleep(_RECOVERY_INTERVAL_SECONDS)

    def _copy_writable_files(self) -> None:
        """In the retained process, after the first capture."""
        assert self._retained_process is not None
        self._retained_process.shared_state.copy_writable_files()

    def _fork_again(self, address: bytes, indices: range, queue_timeout: float | None) -> None:
        """In the retained process. No task is submitted unless it returns."""
        assert self._retained_process is not None
        self._close_lost_fork()
        self._remaining_indices = indices
        self._request = dataclasses.replace(
            self._request, queue_timeout=queue_timeout, flags=_IGNORE_DRAIN_FLAG,
            file_time_ns=self._start_time_ns,
        )
        self._fork_clones(TaskQueueAddress.from_buffer_copy(address))
        self._retained_process.shared_state.check_unchanged()

    def _fork_clones(
        self, address: TaskQueueAddress, retain_child: Callable[[], None] = lambda: None
    ) -> None:
        """Returns only in the parent."""

        def prepare_child() -> None:
            retain_child()
            self._worker.files.find_native_buffers()

        self._cluster = self._request.fork_clones(
            self._get_clone_count(), address, prepare_child, self._prepare_clone
        )
        if self._cluster.is_clone:
            try:
                request = self._request.create_process_request(
                    len(self._remaining_indices), self._get_clone_count()
                )
                self._worker.run_processes(self._cluster, request)
            except BaseException as error:
                exit_clone(error, completes_files=False)

    def _prepare_clone(self) -> None:
        self._worker.prepare_clone()
        if self._retained_process is not None:
            self._retained_process.restore_settings()

    def _get_clone_count(self) -> int:
        return min(self._request.clone_count, len(self._remaining_indices))

    def _close_cluster(self) -> None:
        if self._cluster is not None:
            self._cluster.close()
            self._cluster = None

    def _close_lost_fork(self) -> None:
        """Raises if the fork was killed or removed on request, or while that is unknown."""
        if self._cluster is None:
            return
        name = f"fork {self._cluster.fork_id}"
        error_number = -library.ff_get_wait_reason(self._cluster.handle, None, 0)
        if error_number in (errno.ECANCELED, errno.ENOENT):
            raise create_error(errno.EHOSTDOWN, f"{name} was killed or removed")
        if error_number > 0 and error_number != errno.EPERM:
            cause = library.ff_get_last_error().decode(errors="replace")
            raise create_error(errno.ECONNRESET, f"{name} may have been killed: {cause}")
        self._close_cluster()

    def _describe_wait(self) -> str | None:
        assert self._cluster is not None
        buffer = ctypes.create_string_buffer(1024)
        size = library.ff_get_wait_reason(self._cluster.handle, buffer, len(buffer))
        if size <= 0:
            return "" if size == 0 else None
        return f"fork {self._cluster.fork_id} is queued, {buffer.value.decode(errors='replace')}"

    def _exchange_tasks(self, queue: TaskQueue, reporter: WaitReporter) -> _Batches:
        process_count = self._request.estimate_process_count()
        tasks = list(_divide_items(self._remaining_indices, self._get_clone_count(), process_count))

        def submit_tasks(begin: int, end: int) -> None:
            for indices in tasks[begin:end]:
                queue.submit_task(b"%d %d" % (indices.start, indices.stop))
            if begin < len(tasks) <= end:
                queue.close_tasks()

        queue.on_wait = reporter.report_if_due
        submitted_count = _MAX_OUTSTANDING_TASK_COUNT
        submit_tasks(0, submitted_count)
        yield []
        outputs: dict[int, tuple[list[Any], ItemFailure | None, list[Call]]] = {}
        for task_id, indices in enumerate(tasks):
            while task_id not in outputs:
                task_output = _receive_output(queue, tasks)
                outputs[queue.last_task_id] = task_output
                reporter.has_started = True
                submit_tasks(submitted_count, submitted_count + 1)
                submitted_count += 1
            values, self.failure, calls = outputs.pop(task_id)
            self._worker.output.replay_calls(calls)
            self._remaining_indices = self._remaining_indices[len(indices) :]
            yield values
            if self.failure is not None:
                return


def _divide_items(indices: range, clone_count: int, processes_per_clone: int) -> Iterator[range]:
    """Yields the indices of each task. Tasks are smallest at both ends of the list, where sorted
    input has its most expensive items."""
    item_count = len(indices)
    tasks_per_clone = max(_TASKS_PER_CLONE, _TASKS_PER_PROCESS * processes_per_clone)
    max_size = item_count // (tasks_per_clone * clone_count)
    divisor = max(8, 2 * processes_per_clone) * clone_count
    begin = 0
    while begin < item_count:
        size = max(1, min(max_size, min(begin, item_count - begin) // divisor))
        yield indices[begin : begin + size]
        begin += size


def _receive_output(queue: TaskQueue, tasks: list[range]) -> Any:
    """A crash is an output too, because it must wait for the items before it."""
    try:
        return queue.receive_value()
    except FlockforkError as error:
        if error.errno != errno.ECANCELED:
            raise
        indices = tasks[queue.last_task_id]
        name = f"item {indices[0]}" if len(indices) == 1 else f"items {indices[0]} to {indices[-1]}"
        reason = str(error.strerror)
        if crash := re.search(r"(item \d+|the initializer) (has crashed .*)", reason):
            name, reason = crash[1], f"it {crash[2]}"
        message = f"{name} failed: {reason}"
        if "SIGSEGV" in message or "Segmentation" in message:
            message += "; one cause is a write to shared memory, which is read-only in a clone"
        if "signal 6" in message and "polars" in sys.modules:
            message += (
                "; one cause is a wait for the threads that Polars has started in the parent, which"
                " a clone lacks; use flockfork.fork, or use Polars only in the items"
            )
        return [], ItemFailure(message), []
