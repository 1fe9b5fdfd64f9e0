#!/usr/bin/env python3
"""Prints the JSON output of a command on one line, with the load on the local pool meanwhile.

Usage: measure_costs.py LABEL COMMAND...

The figures of etcd are sums over its members. Processes that restart meanwhile are omitted.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from benchmark_pool import BenchmarkPool, find_pool
from etcd_member import list_etcd_members
from pool_resources import read_cpu_seconds


def read_machine_cpu_seconds() -> int:
    ticks = Path("/proc/stat").read_text().split()
    return sum(int(ticks[index]) for index in (1, 2, 3, 6, 7)) // os.sysconf("SC_CLK_TCK")


def read_node_counters(pool: BenchmarkPool) -> dict[tuple[str, int], Counter[str]]:
    """The keys are the node's name and process ID."""
    counters = {member.name: member.read_counters() for member in list_etcd_members(pool)}
    pids = pool.get_node_pids()
    for name, pid in pids.items():
        counters.setdefault(name, Counter())["cpu_ms"] = round(1000 * read_cpu_seconds(pid))
    return {(name, pid): counters[name] for name, pid in pids.items()}


def main() -> int:
    label, *command = sys.argv[1:]
    pool = find_pool()
    initial_counters = read_node_counters(pool)
    start_time, initial_cpu_seconds = time.monotonic(), read_machine_cpu_seconds()
    process = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    figures = {
        label: json.loads(process.stdout or "null"),
        "seconds": round(time.monotonic() - start_time, 1),
        "machine_cpu_seconds": read_machine_cpu_seconds() - initial_cpu_seconds,
    }
    etcd_load: Counter[str] = Counter()
    daemon_cpu_ms = []
    for (name, pid), counters in read_node_counters(pool).items():
        if (name, pid) not in initial_counters:
            continue
        counters.subtract(initial_counters[name, pid])
        if name.startswith("store"):
            etcd_load.update(counters)
        else:
            daemon_cpu_ms.append(counters["cpu_ms"])
    daemon_load = {"cpu_ms": sum(daemon_cpu_ms), "max_cpu_ms": max(daemon_cpu_ms)}
    print(json.dumps(figures | {"daemons": daemon_load, "etcd": etcd_load}))
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
