"""The fork behind map() and imap(), and its wait for hosts."""

import ctypes
import logging
import math
import os
import posix
import time
import warnings
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from operator import methodcaller

from ._fork_hooks import Hook
from ._library import FF_FORK_CALLING_THREAD, FF_FORK_DETACH_DESCRIPTORS, FF_FORK_ELASTIC
from ._library import FF_FORK_FILE_TIME, ForkAttributes, ForkFunction, TaskQueueAddress
from ._library import check_range, convert_to_uint32
from ._process_limit import MAX_PROCESS_COUNT, ProcessRequest
from .cluster import Cluster, create_fork_options, fork_with_attributes

_FIRST_REPORT_DELAY_SECONDS = 1.0
_REPORT_INTERVAL_SECONDS = 60.0
_MAX_QUEUE_TIMEOUT_SECONDS = 1e9
_MAX_MEMORY_MIB = 1 << 28


@dataclass(frozen=True)
class ForkRequest:
    """The arguments of map()."""

    clone_count: int
    min_clone_count: int | None
    max_attempts: int
    timeout: float | None
    queue_timeout: float | None
    core_count: int
    memory_mib: int
    clone_hosts: str
    processes_per_clone: int | None
    scratch_views: list[memoryview]
    flags: int = 0
    file_time_ns: int = 0

    def __post_init__(self) -> None:
        if self.clone_count < 1:
            raise ValueError(f"clone_count={self.clone_count} must be at least 1")
        if self.queue_timeout is not None and self.queue_timeout < 0:
            raise ValueError(f"queue_timeout={self.queue_timeout} must not be negative")
        check_range("memory_mib", self.memory_mib, _MAX_MEMORY_MIB)
        if self.processes_per_clone not in (None, *range(1, MAX_PROCESS_COUNT + 1)):
            raise ValueError(
                f"processes_per_clone={self.processes_per_clone} must be 1 to {MAX_PROCESS_COUNT}"
            )

    def create_process_request(self, item_count: int, clone_count: int) -> ProcessRequest:
        return ProcessRequest(self._get_fixed_count(), self.core_count, item_count, clone_count)

    def estimate_process_count(self) -> int:
        """For one clone. Assumes that its host has as many cores as this one."""
        return self._get_fixed_count() or self.core_count or len(os.sched_getaffinity(0))

    def _get_fixed_count(self) -> int | None:
        if self.processes_per_clone is not None:
            return int(self.processes_per_clone)
        # Such a statement of memory cannot have allowed for the host's number of cores.
        return 1 if self.memory_mib > 0 and self.core_count == 0 else None

    def fork_clones(
        self,
        clone_count: int,
        queue_address: TaskQueueAddress,
        prepare_child: Callable[[], None],
        prepare_clone: Hook,
    ) -> Cluster:
        """The child that the daemon captures calls `prepare_child` first."""
        # If this warning is an error, Python 3.15 raises it instead of returning the child's PID.
        warnings.filterwarnings(
            "ignore", "This process .* is multi-threaded", DeprecationWarning, r"flockfork\."
        )
        # The parent runs no bytecode, so no KeyboardInterrupt separates the library from the PID.
        functions = (posix.fork, prepare_child)
        results: Iterator[int] = filter(None, map(methodcaller("__call__"), functions))
        attributes = ForkAttributes(
            flags=FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS | FF_FORK_FILE_TIME,
            core_count=convert_to_uint32("core_count", self.core_count),
            memory_bytes=self.memory_mib << 20,
            clone_hosts=self.clone_hosts.encode() or None,
            task_queue=ctypes.pointer(queue_address),
            fork_function=ForkFunction(partial(next, results, 0)),
            file_time_ns=self.file_time_ns,
        )
        attributes.flags |= self.flags
        min_clone_count = clone_count
        if self.timeout is None or self.queue_timeout is not None:
            attributes.flags |= FF_FORK_ELASTIC
            min_clone_count = 1
        if self.min_clone_count is not None:
            min_clone_count = min(self.min_clone_count, clone_count)
        if self.queue_timeout is not None:
            seconds = min(self.queue_timeout, _MAX_QUEUE_TIMEOUT_SECONDS)
            attributes.queue_timeout_ms = math.ceil(seconds * 1000) or 1
        options = create_fork_options(clone_count, min_clone_count, self.max_attempts, self.timeout)
        return fork_with_attributes(
            options, attributes, self.scratch_views, prepare_clone, runs_hooks=False
        )


class WaitReporter:
    """Logs what a queued fork waits for, whenever that has changed, at most once a minute."""

    def __init__(self, describe_wait: Callable[[], str | None]) -> None:
        """`describe_wait` returns "" if the fork is not queued, and None if that is unknown."""
        self._describe_wait = describe_wait
        self._report_time = time.monotonic() + _FIRST_REPORT_DELAY_SECONDS
        self._last_description: str | None = None
        self.has_started = False

    def report_if_due(self) -> None:
        if self.has_started or time.monotonic() < self._report_time:
            return
        description = self._describe_wait()
        self._report_time = time.monotonic() + _REPORT_INTERVAL_SECONDS
        self.has_started = description == ""
        if description and description != self._last_description:
            self._last_description = description
            logging.getLogger("flockfork").warning("flockfork: %s", description)
