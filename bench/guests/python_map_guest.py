"""Prints the seconds of one parallel map, from before its fork until it has returned.

Usage: python_map_guest.py flockfork|multiprocessing[-CHUNK_SIZE] WORKLOAD CLONE_COUNT

The hosts of a local pool share this process's cores, so each clone gets an equal part of them.
"""

import multiprocessing
import os
import random
import sys
import time
from collections.abc import Callable

import flockfork


def consume_processor_time(microseconds: int) -> int:
    deadline = time.thread_time() + microseconds / 1e6
    while time.thread_time() < deadline:
        pass
    return microseconds


def create_megabyte(index: int) -> bytes:
    return index.to_bytes(4, "little") * 250_000


def create_workload(name: str, worker_count: int) -> tuple[Callable[[int], object], list[int]]:
    if name == "large-results":
        return create_megabyte, list(range(1000))
    if name == "cheap-items":
        return abs, list(range(2_000_000))
    if name == "tiny-items":
        return consume_processor_time, [10] * (300_000 * worker_count)
    if name == "equal-items":
        return consume_processor_time, [100_000] * (30 * worker_count)
    # 3 s for each worker. The most expensive item takes half of that.
    weights = [1 / (rank + worker_count / 3) for rank in range(2000)]
    scale = 3e6 * worker_count / sum(weights)
    costs = [round(weight * scale) for weight in weights]
    if name == "zipf-shuffled":
        random.Random(1).shuffle(costs)
    return consume_processor_time, costs


def main() -> None:
    engine, workload_name, clone_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
    core_count = max(len(os.sched_getaffinity(0)) // clone_count, 1)
    worker_count = clone_count * core_count
    function, items = create_workload(workload_name, worker_count)
    start_time = time.monotonic()
    if engine == "flockfork":
        values = flockfork.map(function, items, clone_count, core_count=core_count)
    else:
        chunk_size = int(engine.partition("-")[2] or 0) or None
        with multiprocessing.Pool(worker_count) as pool:
            values = pool.map(function, items, chunk_size)
    print(time.monotonic() - start_time)
    expected_values = items if function is consume_processor_time else map(function, items)
    if any(value != expected for value, expected in zip(values, expected_values, strict=True)):
        sys.exit("a value is wrong")


if __name__ == "__main__":
    main()
