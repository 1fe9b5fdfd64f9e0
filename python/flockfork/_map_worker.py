"""Runs the items of map() in a clone."""

import gc
import os
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from ._absent_workers import forget_absent_workers, list_semaphores
from ._clone_output import Call, CloneOutput, flush_c_stdout
from ._deadlock_detector import list_other_threads, start_deadlock_detector
from ._inherited_files import InheritedFiles
from ._item_failure import ItemFailure, describe_failure
from ._item_processes import Channel, ItemProcesses
from ._map_fork import ForkRequest
from ._openmp_locks import OpenMpLocks
from ._tasks import MAX_OUTPUT_BYTES
from .cluster import Cluster, flush_standard_streams, run_clone_hooks


@dataclass
class Worker:
    """A clone's side of the job."""

    function: Callable[[Any], object]
    items: Sequence[Any]
    initialize: Callable[[], object] | None  # None once it has run.
    files: InheritedFiles
    output: CloneOutput
    openmp_locks: OpenMpLocks
    initializer_failure: ItemFailure | None = None
    semaphores: list[range] = field(default_factory=list_semaphores)
    absent_thread_names: list[str] = field(default_factory=list_other_threads)

    def release_parent_state(self) -> None:
        """In the parent, after its only capture."""
        self.files.release_files()
        self.openmp_locks.release_locks()

    def prepare_clone(self) -> None:
        gc.freeze()  # A full collection would fetch every inherited container.
        self.files.replace_buffers()
        self.output.redirect_output()
        forget_absent_workers(self.semaphores)

    def execute_tasks(self, cluster: Cluster, request: ForkRequest) -> None:
        processes = ItemProcesses(cluster, partial(self._serve_channel, cluster))
        processes.run_tasks(request.core_count, request.processes_per_clone)

    def _serve_channel(self, cluster: Cluster, channel: Channel) -> None:
        """In each of the clone's processes."""
        self.openmp_locks.recreate_locks()
        if self.absent_thread_names:
            start_deadlock_detector(self.absent_thread_names, channel.cancel_task)
        run_clone_hooks(cluster.member_id)
        while True:
            indices = range(*map(int, channel.receive_message().split()))
            channel.send_message(self._run_task(cluster, channel, indices))

    def _report_private_file(self, cluster: Cluster, channel: Channel) -> None:
        if path := channel.request_private_file():
            self.output.log_warning(
                f"only clone {cluster.member_id} has {os.fsdecode(path)!a}, "
                "because the hosts do not share that file system; return the data instead, or run "
                f"`flockfork logs {cluster.fork_id}` after the job"
            )

    def _run_task(self, cluster: Cluster, channel: Channel, indices: range) -> bytes:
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
            self._report_private_file(cluster, channel)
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
