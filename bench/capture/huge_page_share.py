#!/usr/bin/python3
"""Starts a program with `flockfork run`, and prints the share of its memory on huge pages.

The share is read once the program waits for its standard input. Needs a running pool.
"""

import argparse
import re
import subprocess
import time
from pathlib import Path

POLL_INTERVAL_SECONDS = 0.05
READING_STANDARD_INPUT = "0 0x0 "  # In /proc/PID/syscall: read(2) with descriptor 0.


def is_waiting_for_input(pid: int) -> bool:
    try:
        calls = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/syscall")]
    except (FileNotFoundError, ProcessLookupError):  # A thread has exited.
        return False
    return any(call.startswith(READING_STANDARD_INPUT) for call in calls)


def measure_share(command: list[str]) -> float:
    with subprocess.Popen(["flockfork", "run", "--", *command], stdin=subprocess.PIPE) as process:
        while not is_waiting_for_input(process.pid):
            if process.poll() is not None:
                raise SystemExit(f"{command[0]} exited before it read its standard input")
            time.sleep(POLL_INTERVAL_SECONDS)
        rollup = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
        process.kill()
    sizes = dict(re.findall(r"(\w+): +(\d+)", rollup))
    return int(sizes["AnonHugePages"]) / int(sizes["Anonymous"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=30)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    for _ in range(options.runs):
        print(f"{measure_share(options.command):.3f}", flush=True)


if __name__ == "__main__":
    main()
