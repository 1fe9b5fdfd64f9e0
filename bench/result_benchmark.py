#!/usr/bin/python3
"""Times the commit and the download of two large results on a local pool, and prints JSON."""

import argparse
import json
import os
import re
import tempfile
import time
from datetime import datetime
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, create_local_pool

MEBIBYTE = 1 << 20


def measure_disk_seconds(directory: Path, size_mib: int) -> float:
    """Returns the time to write and fsync one file of that size."""
    block = os.urandom(MEBIBYTE)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        start_time = time.monotonic()
        for _ in range(size_mib):
            file.write(block)
        os.fsync(file.fileno())
        return time.monotonic() - start_time


def verify_result(path: Path, size_mib: int) -> None:
    with path.open("rb") as result:
        body = result.read(MEBIBYTE)[8:]
        result.seek(0)
        for index in range(size_mib):
            if result.read(MEBIBYTE) != index.to_bytes(8, "little") + body:
                raise BenchmarkError(f"the result is wrong in MiB {index}")


def read_peak_memory_mib(pool: BenchmarkPool) -> int:
    pids = [row["pid"] for row in pool.read_json("local", "status") if "host" in row["host"]]
    statuses = "".join(Path(f"/proc/{pid}/status").read_text() for pid in pids)
    return max(map(int, re.findall(r"VmHWM:\s+(\d+)", statuses))) >> 10


def run_benchmark(pool: BenchmarkPool, options: argparse.Namespace, directory: Path) -> JsonObject:
    guest_path = options.build_directory / "tests" / "guests" / "stream_result"
    # Neither replica is on host0, which downloads: a clone's second replica is on its sibling's.
    fork_id = pool.run_command("run", "--", guest_path, 2, options.size_mib, options.data).strip()
    pool.run_command("wait", fork_id)
    clones = pool.read_json("inspect", fork_id)["members"]
    commit_time = max(
        datetime.fromisoformat(clone["ended_at"]) - datetime.fromisoformat(clone["started_at"])
        for clone in clones
    )
    start_time = time.monotonic()
    pool.run_command("results", fork_id, "--output-directory", directory)
    download_seconds = time.monotonic() - start_time
    for path in directory.iterdir():
        verify_result(path, options.size_mib)
        path.unlink()
    return {
        "commit_seconds": commit_time.total_seconds(),
        "download_seconds": round(download_seconds, 3),
        "daemon_peak_mib": read_peak_memory_mib(pool),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=1400, help="of each of the two results")
    parser.add_argument("--data", choices=["random", "bases"], default="random")
    parser.add_argument("--link-mbit", type=int, help="default: no cap")
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).parents[1] / "build")
    options = parser.parse_args()
    flags = ["--hosts=3"] + ([f"--link-mbit={options.link_mbit}"] if options.link_mbit else [])
    with tempfile.TemporaryDirectory() as directory:
        with create_local_pool(options.build_directory / "bin", flags) as pool:
            figures = run_benchmark(pool, options, Path(directory))
        # All four replicas of a local pool go to one disk.
        disk_seconds = measure_disk_seconds(Path(directory), 4 * options.size_mib)
    print(json.dumps(figures | {"disk_seconds": round(disk_seconds, 3)}))


if __name__ == "__main__":
    main()
