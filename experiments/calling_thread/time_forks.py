"""Times three ways to fork for Python's map. See journal/calling-thread-forks.md.

Usage: flockfork run -- python3 time_forks.py all-threads|child-calls|child-captured MIB
"""

import os
import random
import statistics
import sys
import time
import types
from collections.abc import Callable
from typing import Any

import flockfork
from flockfork import _map_fork

CLONE_COUNT = 2
fork_clones = _map_fork.ForkRequest.fork_clones


def fork_clones_in_child(*arguments: Any) -> object:
    if (child_pid := os.fork()) == 0:
        if (cluster := fork_clones(*arguments)).is_clone:
            return cluster
        os._exit(0)
    os.waitpid(child_pid, 0)
    return types.SimpleNamespace(is_clone=False, handle=None, close=lambda: None)


def measure_milliseconds(function: Callable[[int], object]) -> float:
    start_time = time.monotonic()
    flockfork.map(function, range(CLONE_COUNT), CLONE_COUNT)
    return round(1000 * (time.monotonic() - start_time))


def main() -> None:
    option, size_mib = sys.argv[1], int(sys.argv[2])
    if option != "child-captured":
        setattr(_map_fork, "FF_FORK_CALLING_THREAD", 0)
    if option == "child-calls":
        setattr(_map_fork.ForkRequest, "fork_clones", fork_clones_in_child)
    data = memoryview(random.randbytes(1 << 20) * size_mib)
    reading_ms = [measure_milliseconds(lambda _: sum(data[::4096])) for _ in range(2)]
    empty_ms = [measure_milliseconds(abs) for _ in range(5)]
    print(option, size_mib, *reading_ms, statistics.median(empty_ms))


if __name__ == "__main__":
    main()
