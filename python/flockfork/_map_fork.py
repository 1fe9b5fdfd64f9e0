"""The fork behind map() and imap(), and its wait for hosts."""

import ctypes
import logging
import math
import posix
import time
from dataclasses import dataclass

from ._fork_hooks import Hook
from ._library import FF_FORK_CALLING_THREAD, FF_FORK_DETACH_DESCRIPTORS, FF_FORK_ELASTIC
from ._library import ForkAttributes, ForkFunction, TaskQueueAddress
from ._library import check_range, convert_to_uint32, library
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

    def __post_init__(self) -> None:
        if self.clone_count < 1:
            raise ValueError(f"clone_count={self.clone_count} must be at least 1")
        if self.queue_timeout is not None and self.queue_timeout < 0:
            raise ValueError(f"queue_timeout={self.queue_timeout} must not be negative")
        check_range("memory_mib", self.memory_mib, _MAX_MEMORY_MIB)

    def fork_clones(
        self, clone_count: int, queue_address: TaskQueueAddress, prepare_clone: Hook
    ) -> Cluster:
        attributes = ForkAttributes(
            flags=FF_FORK_CALLING_THREAD | FF_FORK_DETACH_DESCRIPTORS,
            core_count=convert_to_uint32("core_count", self.core_count),
            memory_bytes=self.memory_mib << 20,
            clone_hosts=self.clone_hosts.encode() or None,
            task_queue=ctypes.pointer(queue_address),
            # It is built in, so no KeyboardInterrupt can separate the library from its result.
            fork_function=ForkFunction(posix.fork),
        )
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
        return fork_with_attributes(options, attributes, prepare_clone)


class WaitReporter:
    """Logs what a queued fork waits for, whenever that has changed, at most once a minute."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._report_time = time.monotonic() + _FIRST_REPORT_DELAY_SECONDS
        self._last_reason = b""

    def report_if_due(self) -> None:
        if time.monotonic() < self._report_time:
            return
        buffer = ctypes.create_string_buffer(1024)
        size = library.ff_get_wait_reason(self._cluster.handle, buffer, len(buffer))
        self._report_time = time.monotonic() + _REPORT_INTERVAL_SECONDS if size else math.inf
        if size > 0 and buffer.value != self._last_reason:
            self._last_reason = buffer.value
            reason = buffer.value.decode(errors="replace")
            logging.getLogger("flockfork").warning(
                "flockfork: fork %s is queued, %s", self._cluster.fork_id, reason
            )
