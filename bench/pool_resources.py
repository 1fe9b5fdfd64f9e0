#!/usr/bin/env python3
"""Prints what the daemons and etcd members of the local pool in FLOCKFORK_POOL use, as JSON."""

import argparse
import json
import statistics
import time
from pathlib import Path

from benchmark_pool import BenchmarkPool, JsonObject, attach_pool
from etcd_member import list_etcd_members


def read_cpu_seconds(pid: int) -> float:
    """Reads the CPU-time clock of process `pid`; /proc/PID/stat has a resolution of only 10 ms."""
    clock_id = ~pid << 3 | 2  # What clock_getcpuclockid(3) returns.
    return time.clock_gettime(clock_id)


def read_process_usage(pid: int) -> dict[str, float]:
    process = Path(f"/proc/{pid}")
    lines = (process / "smaps_rollup").read_text().splitlines()[1:]
    sizes_mib = {line.split(":")[0]: int(line.split()[1]) / 1024 for line in lines}
    return {
        "resident_mib": sizes_mib["Rss"],
        "anonymous_mib": sizes_mib["Anonymous"],
        "descriptor_count": len(list((process / "fd").iterdir())),
        "thread_count": len(list((process / "task").iterdir())),
    }


def summarize_usage(usages: list[dict[str, float]]) -> JsonObject:
    columns = {name: [usage[name] for usage in usages] for name in usages[0]}
    return {
        name: {"median": round(statistics.median(values), 2), "max": round(max(values), 2)}
        for name, values in columns.items()
    }


def measure_pool(pool: BenchmarkPool, seconds: float) -> JsonObject:
    pids = pool.get_node_pids()
    initial_cpu_seconds = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(seconds)
    usages = {
        name: {"core_percent": 100 * (read_cpu_seconds(pid) - initial_cpu_seconds[name]) / seconds}
        for name, pid in pids.items()
    }
    for name, pid in pids.items():
        usages[name] |= read_process_usage(pid)
    store_usages = [
        usages.pop(member.name) | {"database_mib": member.read_database_bytes() / 2**20}
        for member in list_etcd_members(pool)
    ]
    return {
        "daemon_count": len(usages),
        "daemons": summarize_usage(list(usages.values())),
        "stores": summarize_usage(store_usages),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=20, help="interval for the CPU figures")
    parser.add_argument(
        "--binary-directory", type=Path, default=Path(__file__).parent.parent / "build" / "bin"
    )
    arguments = parser.parse_args()
    print(json.dumps(measure_pool(attach_pool(arguments.binary_directory), arguments.seconds)))


if __name__ == "__main__":
    main()
