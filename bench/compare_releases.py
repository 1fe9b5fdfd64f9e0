#!/usr/bin/python3
"""Times the built source trees of several releases in turn, and prints one JSON line for each run.

Every case has a new local pool. generate_genome must be in PATH.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmark_pool import BenchmarkError, JsonObject, create_local_pool, round_floats
from job_inputs import format_minimap2_command, generate_index, generate_reads
from output_checksum import compute_record_checksum

PYTHON_GUEST_PATH = Path(__file__).resolve().parent / "guests" / "python_map_guest.py"
PYTHON_PATH = "build/lib/python3/dist-packages"
MAP_CLONE_COUNT = 8


def run_forks(tree: Path, flags: str) -> list[JsonObject]:
    command = [str(tree / "bench" / "fork_benchmark.py"), "--details", "--quiet", *flags.split()]
    return list(json.loads(subprocess.check_output(command))["forks"])


def measure_forks(tree: Path) -> JsonObject:
    cold, warm = run_forks(tree, "--clones 16 --index-mib 512 --forks 2")
    first, *others = run_forks(tree, "--clones 64 --workload none --index-mib 64 --forks 8")
    return {
        "cold_overhead_seconds": cold["fork_overhead_seconds"],
        "warm_overhead_seconds": warm["fork_overhead_seconds"],
        "first_start_ms": first["start_latency_ms"],
        "median_start_ms": statistics.median(fork["start_latency_ms"] for fork in others),
    }


class MapJobs:
    """A small minimap2 job through `flockfork map`, and Python's `map`."""

    def __init__(self, directory: Path) -> None:
        index_path = generate_index(directory, 10)
        self._command = format_minimap2_command(index_path, 2)
        self._read_paths = generate_reads(index_path, "ordinary", 1_000_000, 1)
        command = [*self._command, *map(str, self._read_paths), "-t16"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            self._checksum = compute_record_checksum(process)

    def measure_jobs(self, tree: Path) -> JsonObject:
        with create_local_pool(tree / "build" / "bin", [f"--hosts={MAP_CLONE_COUNT + 1}"]) as pool:
            figures = {}
            for name in ("cold", "new_parent"):
                start_time = time.monotonic()
                with pool.start_command(
                    *("map", f"--clones={MAP_CLONE_COUNT}", "--output=-"),
                    *(f"--input={path}" for path in self._read_paths),
                    *("--", *self._command, "{1}", "{2}"),
                ) as process:
                    checksum = compute_record_checksum(process)
                if process.returncode != 0 or checksum != self._checksum:
                    raise BenchmarkError(f"the job of {tree} failed, or its checksum is wrong")
                figures[f"map_{name}_seconds"] = time.monotonic() - start_time
            pool.environment["PYTHONPATH"] = str(tree / PYTHON_PATH)
            guest = [sys.executable, PYTHON_GUEST_PATH, "flockfork"]
            for workload in ("zipf-shuffled", "cheap-items"):
                seconds = float(pool.run_command("run", "--", *guest, workload, MAP_CLONE_COUNT))
                figures[f"python_{workload.replace('-', '_')}_seconds"] = seconds
        return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trees", type=Path, nargs="+", help="source trees with a build/")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--forks-only", action="store_true", help="for releases before 0.3.0")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        jobs = None if options.forks_only else MapJobs(Path(directory))
        for tree in [path.resolve() for path in options.trees] * options.runs:
            figures = {"tree": tree.name} | measure_forks(tree)
            if jobs:
                figures |= jobs.measure_jobs(tree)
            print(json.dumps(round_floats(figures)), flush=True)


if __name__ == "__main__":
    main()
