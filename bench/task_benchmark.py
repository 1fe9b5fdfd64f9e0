#!/usr/bin/python3
"""Measures tasks on a new local pool, checks every output, and prints one JSON line for each run.

empty: tasks per second through the C API. bulk: the submitting host's processor time for large
tasks. faults: job times with one disturbed host. python: flockfork.map against multiprocessing.
"""

import argparse
import json
import os
import resource
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, create_local_pool

BENCH_DIRECTORY = Path(__file__).resolve().parent
# The arguments of `flockfork local` that begin and end each fault.
FAULT_COMMANDS = {
    "none": ("status", "status"),
    "pause": ("fault host1 pause", "fault host1 resume"),
    "slow-link": ("link host1 --link-mbit 2", "link host1 --link-mbit 0"),
    "kill": ("fault host1 kill", "fault host1 restart"),
}
# For each workload, the chunksize that multiprocessing runs with besides its default.
PYTHON_CHUNK_SIZES = {
    "equal-items": 1, "zipf-sorted": 1, "zipf-shuffled": 1, "large-results": 1,
    "tiny-items": 2000, "cheap-items": 20_000,
}


def format_job_command(pool: BenchmarkPool, **settings: int) -> list[object]:
    guest_path = pool.binary_directory.parent / "tests" / "guests" / "task_job"
    return ["run", "--", guest_path, *(f"{name}={value}" for name, value in settings.items())]


def measure_empty_tasks(pool: BenchmarkPool, clone_count: int) -> Iterator[JsonObject]:
    command = format_job_command(pool, clone_count=clone_count, task_count=200_000)
    yield {"tasks_per_second": round(200_000 / json.loads(pool.run_command(*command))["seconds"])}


def measure_bulk_tasks(pool: BenchmarkPool, clone_count: int) -> Iterator[JsonObject]:
    pid = next(row["pid"] for row in pool.read_json("local", "status") if row["host"] == "host0")

    def read_processor_seconds() -> dict[str, float]:
        ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
        return {
            "daemon": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
            "parent": sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]),
        }

    command = format_job_command(
        pool, clone_count=clone_count, thread_count=2, task_count=500, input_bytes=5_000_000,
        output_bytes=5_000_000, task_us=20_000 * clone_count, window_bytes=4 << 30,
    )
    start_seconds = read_processor_seconds()
    figures = {"gigabytes": 5, "seconds": json.loads(pool.run_command(*command))["seconds"]}
    for name, seconds in read_processor_seconds().items():
        figures[f"{name}_seconds_per_gigabyte"] = round((seconds - start_seconds[name]) / 5, 2)
    yield figures


def measure_faults(pool: BenchmarkPool, clone_count: int) -> Iterator[JsonObject]:
    command = format_job_command(
        pool, clone_count=clone_count, task_count=40 * clone_count, input_bytes=500_000,
        output_bytes=500_000, task_us=250_000, window_bytes=4 << 30,
    )
    for name, (begin_command, end_command) in FAULT_COMMANDS.items():
        job = pool.start_command(*command)
        time.sleep(8)
        pool.run_command("local", *begin_command.split())
        output, _ = job.communicate()
        pool.run_command("local", *end_command.split())
        if job.returncode != 0:
            raise BenchmarkError(f"the job with the fault {name} exited with {job.returncode}")
        yield {"fault": name} | json.loads(output)


def measure_python_map(pool: BenchmarkPool, clone_count: int) -> Iterator[JsonObject]:
    pool.environment["PYTHONPATH"] = str(pool.binary_directory.parent / "lib/python3/dist-packages")
    command = ["run", "--", sys.executable, BENCH_DIRECTORY / "guests" / "python_map_guest.py"]
    for workload, chunk_size in PYTHON_CHUNK_SIZES.items():
        figures: JsonObject = {"workload": workload}
        for engine in ("flockfork", "multiprocessing", f"multiprocessing-{chunk_size}"):
            seconds = float(pool.run_command(*command, engine, workload, clone_count))
            figures[f"{engine}_seconds"] = round(seconds, 2)
        yield figures


CASES = {
    "empty": measure_empty_tasks,
    "bulk": measure_bulk_tasks,
    "faults": measure_faults,
    "python": measure_python_map,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--clones", type=int, default=16)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--build-directory", type=Path, default=BENCH_DIRECTORY.parent / "build")
    options = parser.parse_args()
    binary_directory = options.build_directory.resolve() / "bin"
    with create_local_pool(binary_directory, [f"--hosts={options.clones + 1}"]) as pool:
        for name in options.cases * options.runs:
            for figures in CASES[name](pool, options.clones):
                print(json.dumps({"case": name} | figures), flush=True)


if __name__ == "__main__":
    main()
