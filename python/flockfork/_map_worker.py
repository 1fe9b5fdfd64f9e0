"""Runs the items of map() in a clone."""

import ctypes
import gc
import os
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn

from ._absent_workers import copy_tqdm_lock, forget_absent_workers, list_semaphores
from ._clone_output import Call, CloneOutput, flush_c_stdout
from ._deadlock_detector import start_deadlock_detector
from ._fork_hooks import run_fork_hooks
from ._inherited_files import InheritedFiles
from ._item_failure import ItemFailure, describe_failure
from ._item_processes import INITIALIZER, ITEM_FIELD, NO_ITEM, ItemProcesses, StatusPage
from ._library import library
from ._openmp_locks import recreate_locks
from ._process_limit import ProcessRequest
from ._tasks import MAX_OUTPUT_BYTES, complete_task
from .cluster import Cluster, flush_standard_streams, run_clone_hooks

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
    parent_pid: int = field(default_factory=os.getpid)
    semaphores: list[range] = field(default_factory=list_semaphores)
    parent_thread_count: int = field(default_factory=lambda: len(os.listdir("/proc/self/task")))

    def prepare_clone(self) -> None:
        gc.freeze()  # A full collection would fetch every inherited container.
        self.files.replace_buffers()
        self.output.redirect_output()
        forget_absent_workers(self.semaphores)

    def run_processes(self, cluster: Cluster, request: ProcessRequest) -> NoReturn:
        execute_tasks = partial(self._execute_tasks, cluster)
        ItemProcesses(cluster, request, self.parent_pid, execute_tasks).supervise_processes()

    def _execute_tasks(self, cluster: Cluster, hook_id: int, page: StatusPage) -> None:
        """In each process of the clone."""
        recreate_locks()
        copy_tqdm_lock()
        if self.parent_thread_count > 1:
            start_deadlock_detector()
        run_fork_hooks()
        run_clone_hooks(hook_id)
        for task_id, data in page.claim_tasks(cluster):
            indices = range(*map(int, data.split()))
            complete_task(cluster.handle, task_id, self._run_task(cluster, page, task_id, indices))

    def _report_private_file(self, cluster: Cluster, task_id: int) -> None:
        path = ctypes.create_string_buffer(_MAX_PATH_BYTES)
        if library.ff_find_file_after_task(cluster.handle, task_id, path, len(path)) > 0:
            self.output.log_warning(
                f"only clone {cluster.member_id} has {os.fsdecode(path.value)!a}, "
                "because the hosts do not share that file system; return the data instead, or run "
                f"`flockfork logs {cluster.fork_id}` after the job"
            )

    def _run_task(self, cluster: Cluster, page: StatusPage, task_id: int, indices: range) -> bytes:
        function, items, fields, own_pid = self.function, self.items, page.fields, os.getpid()
        values = []
        failure = self.initializer_failure
        item_index = None
        try:
            if (initialize := self.initialize) is not None:
                self.initialize = None
                fields[ITEM_FIELD] = INITIALIZER
                initialize()
            for item_index in indices if failure is None else ():
                fields[ITEM_FIELD] = item_index
                values.append(function(items[item_index]))
        except BaseException as error:  # SystemExit is the item's outcome too.
            if os.getpid() != own_pid:  # A child that the item has forked is exiting.
                raise
            self.files.explain_error(error)
            failure = describe_failure(item_index, error)
            if item_index is None:
                self.initializer_failure = failure
        fields[ITEM_FIELD] = NO_ITEM
        try:  # The clone can be ended once the parent has the output.
            self._report_private_file(cluster, task_id)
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
