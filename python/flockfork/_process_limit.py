"""How many items a clone of map() runs at once. See journal/python-map-processes.md."""

import contextlib
import math
import os
import time
from dataclasses import dataclass

MAX_PROCESS_COUNT = 256
# For this long, a clone leaves the other clones their part of the items, since they start too.
_START_SECONDS = 0.1
# An item that briefly has a second runnable thread must not leave a core idle.
_ROUNDING_OFFSET = 0.25


@dataclass(frozen=True)
class ProcessRequest:
    fixed_count: int | None
    core_count: int  # 0 means all of the host's.
    item_count: int
    clone_count: int


def _count_runnable_threads() -> int:
    """Of the other processes in the clone's PID namespace, which includes items' subprocesses."""
    thread_count = 0
    for pid in os.listdir("/proc"):
        if not pid.isdigit() or int(pid) == os.getpid():
            continue
        with contextlib.suppress(OSError):  # The process or the thread has exited.
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread_id}/stat", "rb", buffering=0) as file:
                    thread_count += file.read().rpartition(b") ")[2].startswith(b"R")
    return thread_count


class ProcessLimit:
    """Created in a clone. Without a fixed count, keeps about one thread runnable for each core."""

    def __init__(self, request: ProcessRequest) -> None:
        self.is_fixed = request.fixed_count is not None
        self._core_count = request.core_count or len(os.sched_getaffinity(0))
        # Of the processes that exist, whether or not they may claim tasks.
        self.max_count = min(
            request.fixed_count or self._core_count, request.item_count, MAX_PROCESS_COUNT
        )
        self._initial_count = math.ceil(request.item_count / request.clone_count)
        self._start_end_time = time.monotonic() + _START_SECONDS
        self._threads_per_item = 1.0

    def is_starting(self) -> bool:
        return time.monotonic() < self._start_end_time

    def measure_limit(self, busy_count: int) -> int:
        """Returns how many processes may claim tasks, while `busy_count` of them have work."""
        limit = min(self.max_count, self._initial_count) if self.is_starting() else self.max_count
        if self.is_fixed or limit == 1:
            return limit
        if busy_count > 0:
            sample = max(_count_runnable_threads() / busy_count, 1)
            self._threads_per_item = (self._threads_per_item + sample) / 2
        return max(1, min(limit, math.ceil(
            self._core_count / self._threads_per_item - _ROUNDING_OFFSET
        )))
