"""Runs the items of map() in a clone."""

import ctypes
import gc
import os
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from ._absent_workers import forget_absent_workers, list_semaphores
from ._clone_output import Call, CloneOutput, flush_c_stdout
from ._deadlock_detector import start_deadlock_detector
from ._inherited_files import InheritedFiles
from ._item_failure import ItemFailure, describe_failure
from ._library import library
from ._openmp_locks import recreate_locks
from ._tasks import MAX_OUTPUT_BYTES, claim_tasks, complete_task
from .cluster import Cluster, flush_standard_streams

_MAX_PATH_BYTES = 4096


@dataclass
class Worker:
    """A clone's side of the job."""

    function: Callable[[Any], object]
    items: Sequence[Any]
    initialize: Callable[[], object] | None  # None once it has run.
    files: InheritedFiles
    output: CloneOutput
    initializer_failure: ItemFailure | None = None
    has_reported_file: bool = False
    semaphores: list[range] = field(default_factory=list_semaphores)
    parent_thread_count: int = field(default_factory=lambda: len(os.listdir("/proc/self/task")))

    def prepare_clone(self) -> None:
        gc.freeze()  # A full collection would fetch every inherited container.
        self.files.replace_buffers()
        self.output.redirect_output()
        recreate_locks()
        forget_absent_workers(self.semaphores)
        if self.parent_thread_count > 1:
            start_deadlock_detector()

    def execute_tasks(self, cluster: Cluster) -> None:
        for task_id, data in claim_tasks(cluster.handle):
            indices = range(*map(int, data.split()))
            complete_task(cluster.handle, task_id, self._run_task(cluster, indices))

    def _report_private_file(self, cluster: Cluster) -> None:
        if self.has_reported_file:
            return
        path = ctypes.create_string_buffer(_MAX_PATH_BYTES)
        if library.ff_find_private_file(cluster.handle, path, len(path)) > 0:
            self.has_reported_file = True
            self.output.log_warning(
                f"only clone {cluster.member_id} has {os.fsdecode(path.value)!a}, "
                "because the hosts do not share that file system; return the data instead, or run "
                f"`flockfork logs {cluster.fork_id}` after the job"
            )

    def _run_task(self, cluster: Cluster, indices: range) -> bytes:
        function, items, clone_pid = self.function, self.items, os.getpid()
        values = []
        failure = self.initializer_failure
        item_index = None
        try:
            if (initialize := self.initialize) is not None:
                self.initialize = None
                initialize()
            for item_index in indices if failure is None else ():
                values.append(function(items[item_index]))
        except BaseException as error:  # SystemExit is the item's outcome too.
            if os.getpid() != clone_pid:  # A child that the item has forked is exiting.
                raise
            self.files.explain_error(error)
            failure = describe_failure(item_index, error)
            if item_index is None:
                self.initializer_failure = failure
        try:  # The clone can be ended once the parent has the output.
            self._report_private_file(cluster)
            flush_c_stdout()
            flush_standard_streams()
            self.files.flush_files()
        except OSError as error:
            if failure is None:
                values, failure = [], describe_failure(indices.start, error)
        return _pickle_task(indices, values, failure, self.output.take_calls())


def _pickle_task(
    indices: range, values: list[object], failure: ItemFailure | None, calls: list[Call]
) -> bytes:
    """Returns the pickled values up to the first failure, that failure or None, and `calls`."""
    try:
        return _pickle_output((values, failure, calls))
    except Exception as error:
        failure = describe_failure(indices.start, error)
    for count, value in enumerate(values):
        try:
            _pickle_output(value)
        except Exception as error:
            return _pickle_output((values[:count], describe_failure(indices[count], error), calls))
    return _pickle_output(([], failure, []))


def _pickle_output(value: object) -> bytes:
    output = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    if len(output) > MAX_OUTPUT_BYTES:
        raise ValueError(f"the values of one task have {len(output)} bytes; the limit is 1 GiB")
    return output
