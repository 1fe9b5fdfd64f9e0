"""Prints the seconds of one parallel map, from before its fork until it has returned.

Usage: python_map_guest.py flockfork|multiprocessing|multiprocessing-1 WORKLOAD WORKER_COUNT
"""

import multiprocessing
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
    # 3 s for each worker. The most expensive item takes half of that.
    weights = [1 / (rank + worker_count / 3) for rank in range(2000)]
    scale = 3e6 * worker_count / sum(weights)
    costs = [round(weight * scale) for weight in weights]
    if name == "zipf-shuffled":
        random.Random(1).shuffle(costs)
    return consume_processor_time, costs


def main() -> None:
    engine, workload_name, worker_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
    function, items = create_workload(workload_name, worker_count)
    start_time = time.monotonic()
    if engine == "flockfork":
        values = flockfork.map(function, items, worker_count)
    else:
        with multiprocessing.Pool(worker_count) as pool:
            values = pool.map(function, items, chunksize=1 if engine.endswith("-1") else None)
    print(time.monotonic() - start_time)
    expected_values = items if function is consume_processor_time else map(function, items)
    if any(value != expected for value, expected in zip(values, expected_values, strict=True)):
        sys.exit("a value is wrong")


if __name__ == "__main__":
    main()
