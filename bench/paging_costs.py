#!/usr/bin/env python3
"""Prints the daemons' CPU time and memory for each parent of a benchmark, one JSON line each.

Takes the flags of fork_benchmark.py, and needs a local pool.
"""

import argparse
import json
import re
from pathlib import Path

from benchmark_pool import BenchmarkPool, JsonObject, round_floats
from fork_benchmark import open_pool, parse_arguments
from fork_runner import run_forks
from pool_resources import read_cpu_seconds

SERVER_HOST = "host0"


def read_number(pattern: str, text: str) -> float:
    return float(re.findall(pattern, text, re.MULTILINE)[0])


def read_peak_overhead_mib(pool: BenchmarkPool, host_name: str, pid: int) -> float:
    """Returns the daemon's peak resident size without its images."""
    peak_kib = read_number(r"^VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    metrics = pool.run_command("metrics", "--host", host_name)
    return peak_kib / 2**10 - read_number(r"^flockfork_paging_stored_bytes (\S+)", metrics) / 2**20


def measure_parent(pool: BenchmarkPool, options: argparse.Namespace, seed: int) -> JsonObject:
    nodes = pool.read_json("local", "status")
    pids = {node["host"]: node["pid"] for node in nodes if node["host"].startswith("host")}
    initial_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    forks = run_forks(pool, options, seed)
    index_gb = sum(fork["index_bytes"] for fork in forks) / 1e9
    cpu = {name: (read_cpu_seconds(pids[name]) - initial_seconds[name]) / index_gb for name in pids}
    memory = {name: read_peak_overhead_mib(pool, name, pid) for name, pid in pids.items()}
    fork = forks[-1]
    return {
        "overhead_seconds": fork["fork_overhead_seconds"],
        "installed_gbit": fork["index_bytes"] * 8e-9 / fork["slowest_finish_seconds"],
        "resident_speed": fork["resident_speed_fraction"],
        "received_share": max(c["received_bytes"] for c in fork["clones"]) / fork["image_bytes"],
        "server_cpu_seconds_per_gb": cpu.pop(SERVER_HOST),
        "receiver_cpu_seconds_per_gb": max(cpu.values()),
        "server_mib": memory.pop(SERVER_HOST),
        "receiver_mib": max(memory.values()),
    }


def main() -> None:
    options = parse_arguments()
    with open_pool(options) as pool:
        for seed in options.seed:
            print(json.dumps(round_floats(measure_parent(pool, options, seed))), flush=True)


if __name__ == "__main__":
    main()
