"""One job of bench/queue_burst.py. Exits with status 0 if every value of its map is correct.

Usage: burst_guest.py CLONE_COUNT TASK_COUNT TASK_SECONDS
"""

import os
import sys
import time

import flockfork


def main() -> None:
    clone_count, task_count, task_seconds = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
    expected_values = [os.urandom(16) for _ in range(task_count)]

    def read_value(index: int) -> bytes:
        time.sleep(task_seconds)
        return expected_values[index]

    if flockfork.map(read_value, range(task_count), clone_count) != expected_values:
        sys.exit("a value is wrong")


if __name__ == "__main__":
    main()
