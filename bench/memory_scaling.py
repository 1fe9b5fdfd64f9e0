#!/usr/bin/python3
"""Delivers parents of several sizes to one clone, and prints times and the daemons' peak memory.

Usage: memory_scaling.py MIB... [-- FLAG...], where each FLAG is one of fork_benchmark.py.
"""

import json
import re
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_pool import JsonObject, round_floats
from fork_benchmark import open_pool, parse_arguments
from fork_runner import run_forks

SAMPLE_INTERVAL_SECONDS = 0.05
FIGURE_NAMES = ("bare_fork_ms", "pause_ms", "start_latency_ms", "fork_overhead_seconds")


def read_private_mib(pid: int) -> float:
    """Returns anonymous memory and page tables. That includes cached pages and spare memory."""
    status = Path(f"/proc/{pid}/status").read_text()
    return sum(map(int, re.findall(r"^(?:RssAnon|VmPTE):\s+(\d+)", status, re.M))) / 1024


def sample_peak_growth(pids: dict[str, int], is_done: threading.Event) -> dict[str, float]:
    idle_mib = {name: read_private_mib(pid) for name, pid in pids.items()}
    peak_mib = dict(idle_mib)
    while not is_done.wait(SAMPLE_INTERVAL_SECONDS):
        for name, pid in pids.items():
            peak_mib[name] = max(peak_mib[name], read_private_mib(pid))
    return {name: round(peak_mib[name] - idle_mib[name], 1) for name in pids}


def measure_size(size_mib: int, flags: list[str]) -> JsonObject:
    defaults = ["--clones=1", "--link-mbit=0", "--quiet", f"--index-mib={size_mib}"]
    options = parse_arguments(defaults + flags)
    with open_pool(options) as pool, ThreadPoolExecutor(max_workers=1) as executor:
        nodes = pool.read_json("local", "status")
        pids = {node["host"]: node["pid"] for node in nodes if node["host"].startswith("host")}
        is_done = threading.Event()
        growth = executor.submit(sample_peak_growth, pids, is_done)
        try:
            fork = run_forks(pool, options, options.seed[0])[0]
        finally:
            is_done.set()
        return {
            "index_mib": size_mib,
            **{name: fork[name] for name in FIGURE_NAMES},
            "daemon_growth_mib": growth.result(),
            "limit_mib": 64 + 0.015 * size_mib,
        }


def main() -> None:
    arguments = [*sys.argv[1:], "--"]
    separator_index = arguments.index("--")
    if separator_index == 0 or not all(map(str.isdigit, arguments[:separator_index])):
        sys.exit(__doc__)
    for size_mib in map(int, arguments[:separator_index]):
        result = measure_size(size_mib, arguments[separator_index + 1 : -1])
        print(json.dumps(round_floats(result)), flush=True)


if __name__ == "__main__":
    main()
