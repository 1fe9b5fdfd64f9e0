"""map() and imap() over clones."""

import contextlib
import errno
import gc
import logging
import pickle
import time
import traceback
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from ._absent_workers import forget_absent_workers
from ._clone_output import Call, CloneOutput, flush_c_stdout
from ._inherited_files import InheritedFiles
from ._map_fork import ForkRequest, WaitReporter
from ._tasks import MAX_OUTPUT_BYTES, TaskQueue, claim_tasks, complete_task
from .cluster import Cluster, flush_standard_streams
from .errors import CloneFailedError, FlockforkError

Item = TypeVar("Item")
Value = TypeVar("Value")
# Yields an empty list once it has forked, and then the values of each task.
_Job = Generator[list[Any], None, None]

_TASKS_PER_CLONE = 128
# Below the limit at which ff_submit_task blocks.
_MAX_OUTSTANDING_TASK_COUNT = 32768
_IMAP_WINDOW_BYTES = 1 << 30
_RECOVERY_TIMEOUT_SECONDS = 15.0
_RECOVERY_INTERVAL_SECONDS = 0.2


@dataclass
class _Failure:
    """An exception of the mapped function, on its way to the parent."""

    item_index: int
    traceback_text: str
    pickled_error: bytes | None

    def raise_error(self) -> None:
        cause = CloneFailedError(
            errno.EHOSTDOWN, f"item {self.item_index} failed in a clone:\n{self.traceback_text}"
        )
        if self.pickled_error is None:
            raise cause
        raise pickle.loads(self.pickled_error) from cause


def map_items(
    function: Callable[[Item], Value],
    items: Iterable[Item],
    clone_count: int = 64,
    *,
    min_clone_count: int | None = None,
    max_attempts: int = 0,
    timeout: float | None = None,
    queue_timeout: float | None = None,
    core_count: int = 0,
    memory_mib: int = 0,
    clone_hosts: str = "",
) -> list[Value]:
    """Returns [function(item) for item in items], computed on at most `clone_count` clones.

    The clones inherit `function`, `items` and everything that they refer to. Only the return values
    are pickled. An item can run more than once. If `function` raises, so does this call, with the
    exception of the first such item.

    The job waits up to `queue_timeout` seconds for `min_clone_count` hosts, by default without
    limit and for one, and grows to `clone_count`. With `timeout` and no `queue_timeout`, it starts
    as fork() does and does not grow. Each host sets `core_count` and `memory_mib` aside for it.
    """
    request = ForkRequest(
        clone_count, min_clone_count, max_attempts, timeout, queue_timeout, core_count, memory_mib,
        clone_hosts,
    )
    item_list = _convert_to_sequence(items)
    values: list[Value] = []
    job = _start_job(function, item_list, request)
    while True:
        try:
            for task_values in job:
                values += task_values
            return values
        except FlockforkError as error:
            # An exception of `function` has a cause.
            if error.errno not in (errno.ECONNRESET, errno.ECONNREFUSED) or error.__cause__:
                raise
            logging.getLogger("flockfork").warning("flockfork: %s; forking again", error.strerror)
        finally:
            job.close()
        job = _restart_job(partial(_start_job, function, item_list, request, len(values)))


def imap_items(
    function: Callable[[Item], Value],
    items: Iterable[Item],
    clone_count: int = 64,
    *,
    min_clone_count: int | None = None,
    max_attempts: int = 0,
    timeout: float | None = None,
    queue_timeout: float | None = None,
    core_count: int = 0,
    memory_mib: int = 0,
    clone_hosts: str = "",
) -> Generator[Value, None, None]:
    """Like map(), but yields the values while the job runs. Closing the generator ends the job."""
    request = ForkRequest(
        clone_count, min_clone_count, max_attempts, timeout, queue_timeout, core_count, memory_mib,
        clone_hosts,
    )

    def generate_values() -> Generator[Any, None, None]:
        job = _start_job(function, _convert_to_sequence(items), request, 0, _IMAP_WINDOW_BYTES)
        with contextlib.closing(job):
            yield None
            for task_values in job:
                yield from task_values

    values = generate_values()
    next(values)
    return values


def _convert_to_sequence(items: Iterable[Item]) -> Sequence[Item]:
    return items if isinstance(items, (list, tuple, range)) else list(items)


def _start_job(*arguments: Any) -> _Job:
    """Takes the arguments of _run_job."""
    job = _run_job(*arguments)
    next(job, None)
    return job


def _restart_job(start_job: Callable[[], _Job]) -> _Job:
    deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(FlockforkError):
            return start_job()
        time.sleep(_RECOVERY_INTERVAL_SECONDS)
    return start_job()


def _run_job(
    function: Callable[[Any], object],
    item_list: Sequence[Any],
    request: ForkRequest,
    first_index: int = 0,
    ordered_window_bytes: int = 0,
) -> _Job:
    indices = range(first_index, len(item_list))
    if not indices:
        return
    clone_count = min(request.clone_count, len(indices))
    files, output = InheritedFiles(), CloneOutput()

    def prepare_clone() -> None:
        gc.freeze()  # A full collection would fetch every inherited container.
        files.replace_buffers()
        output.redirect_output()
        forget_absent_workers()

    with TaskQueue(ordered_window_bytes) as queue:
        cluster = request.fork_clones(clone_count, queue.address, prepare_clone)
        if cluster.is_clone:
            with cluster:
                _Worker(function, item_list, files, output).execute_tasks(cluster)
        files.release_files()
        with contextlib.closing(cluster):
            queue.on_wait = WaitReporter(cluster).report_if_due
            tasks = list(_divide_items(indices, clone_count))
            yield from _exchange_tasks(queue, tasks, output)


def _divide_items(indices: range, clone_count: int) -> Iterator[range]:
    """Yields the indices of each task. Tasks are smallest at both ends of the list, where sorted
    input has its most expensive items."""
    item_count = len(indices)
    max_size = item_count // (_TASKS_PER_CLONE * clone_count)
    begin = 0
    while begin < item_count:
        size = max(1, min(max_size, min(begin, item_count - begin) // (16 * clone_count)))
        yield indices[begin : begin + size]
        begin += size


def _exchange_tasks(queue: TaskQueue, tasks: list[range], output: CloneOutput) -> _Job:
    def submit_tasks(begin: int, end: int) -> None:
        for indices in tasks[begin:end]:
            queue.submit_task(b"%d %d" % (indices.start, indices.stop))
        if begin < len(tasks) <= end:
            queue.close_tasks()

    submitted_count = _MAX_OUTSTANDING_TASK_COUNT
    submit_tasks(0, submitted_count)
    yield []
    outputs: dict[int, tuple[list[Any], _Failure | None, list[Call]]] = {}
    for task_id in range(len(tasks)):
        while task_id not in outputs:
            task_output = _receive_output(queue, tasks)
            outputs[queue.last_task_id] = task_output
            submit_tasks(submitted_count, submitted_count + 1)
            submitted_count += 1
        values, failure, calls = outputs.pop(task_id)
        output.replay_calls(calls)
        yield values
        if failure is not None:
            failure.raise_error()


def _receive_output(queue: TaskQueue, tasks: list[range]) -> Any:
    try:
        return queue.receive_value()
    except FlockforkError as error:
        if error.errno != errno.ECANCELED:
            raise
        indices = tasks[queue.last_task_id]
        name = f"item {indices[0]}" if len(indices) == 1 else f"items {indices[0]} to {indices[-1]}"
        message = f"{name} failed: {error.strerror}"
        if "SIGSEGV" in message or "Segmentation" in message:
            message += "; one cause is a write to shared memory, which is read-only in a clone"
        raise CloneFailedError(errno.EHOSTDOWN, message) from None


@dataclass
class _Worker:
    """A clone's side of the job."""

    function: Callable[[Any], object]
    items: Sequence[Any]
    files: InheritedFiles
    output: CloneOutput

    def execute_tasks(self, cluster: Cluster) -> None:
        for task_id, data in claim_tasks(cluster.handle):
            complete_task(cluster.handle, task_id, self._run_task(range(*map(int, data.split()))))

    def _run_task(self, indices: range) -> bytes:
        function, items = self.function, self.items
        values = []
        failure = None
        try:
            for item_index in indices:
                values.append(function(items[item_index]))
        except Exception as error:
            failure = _describe_failure(item_index, error)
        try:  # The clone can be ended once the parent has the output.
            flush_c_stdout()
            flush_standard_streams()
            self.files.flush_files()
        except OSError as error:
            if failure is None:
                values, failure = [], _describe_failure(indices.start, error)
        return _pickle_task(indices, values, failure, self.output.take_calls())


def _pickle_task(
    indices: range, values: list[object], failure: _Failure | None, calls: list[Call]
) -> bytes:
    """Returns the pickled values up to the first failure, that _Failure or None, and `calls`."""
    try:
        return _pickle_output((values, failure, calls))
    except Exception as error:
        failure = _describe_failure(indices.start, error)
    for count, value in enumerate(values):
        try:
            _pickle_output(value)
        except Exception as error:
            return _pickle_output((values[:count], _describe_failure(indices[count], error), calls))
    return _pickle_output(([], failure, []))


def _pickle_output(value: object) -> bytes:
    output = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    if len(output) > MAX_OUTPUT_BYTES:
        raise ValueError(f"the values of one task have {len(output)} bytes; the limit is 1 GiB")
    return output


def _describe_failure(item_index: int, error: Exception) -> _Failure:
    failure = _Failure(item_index, traceback.format_exc(), None)
    with contextlib.suppress(Exception):  # The error might not survive a round trip.
        pickled_error = pickle.dumps(error)
        pickle.loads(pickled_error)
        failure.pickled_error = pickled_error
    return failure
