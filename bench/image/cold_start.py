#!/usr/bin/python3
"""Prints the times of a resident minimap2's `serve` and first job on cold hosts as JSON.

The job should be small, so that the transfer of the index dominates it. Its records must equal
those of a plain run.
"""

import argparse
import contextlib
import hashlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from baselines import run_tcp_transfer  # noqa: E402
from benchmark_pool import (  # noqa: E402
    BenchmarkError,
    BenchmarkPool,
    JsonObject,
    attach_pool,
    create_local_pool,
    round_floats,
)

PARENT_NAME = "cold"
REPORTED_EVENTS = ("fork_end", "first_task", "first_commit", "end")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("index", type=Path, help="from minimap2 -x sr -d")
    add_flag("reads", type=Path, help="FASTQ")
    add_flag("--clones", type=int, default=2, help="a new pool has one more host")
    add_flag("--parents", nargs="+", choices=["attached", "detached"], default=["detached"])
    add_flag("--runs", type=int, default=3, help="of each case, alternately")
    add_flag("--up-flag", action="append", default=[], help="for flockfork local up")
    add_flag("--existing-pool", action="store_true", help="use this machine's pool, which is cold")
    add_flag("--expected-sha256", help="of the output; by default that of a plain run")
    add_flag("--floor-mb", type=int, help="also time all-to-all TCP of this size to each host")
    binary_directory = Path(__file__).resolve().parents[2] / "build" / "bin"
    add_flag("--binary-directories", type=Path, nargs="+", default=[binary_directory])
    return parser.parse_args()


def make_command(index_path: Path, reads_argument: str) -> list[str]:
    return ["minimap2", "-t", "4", "-x", "sr", str(index_path.resolve()), reads_argument]


def summarize_hosts(host_seconds: Iterable[float]) -> list[float]:
    """Returns when the first host, half, 90% and all of the hosts had finished."""
    seconds = sorted(host_seconds)
    return [seconds[round(share * (len(seconds) - 1))] for share in (0, 0.5, 0.9, 1)]


def measure_job(options: argparse.Namespace, pool: BenchmarkPool) -> JsonObject:
    """Returns the seconds until each of REPORTED_EVENTS, and what the source has sent."""
    earlier_counters = pool.read_counters()
    with tempfile.TemporaryDirectory() as directory:
        output_path, report_path = Path(directory) / "output.paf", Path(directory) / "report.json"
        flags = [f"--clones={options.clones}", f"--input={options.reads.resolve()}"]
        flags += [f"--parent={PARENT_NAME}", f"--output={output_path}", f"--report={report_path}"]
        pool.run_command("map", *flags, "--allow-split-dependence")
        if hashlib.sha256(output_path.read_bytes()).hexdigest() != options.expected_sha256:
            raise BenchmarkError("the job's output differs from that of a plain run")
        report = json.loads(report_path.read_text())
    tasks = sorted(report["slices"], key=lambda task: -float(task["commit_seconds"]))
    first_output_seconds = {task["host"]: task["commit_seconds"] for task in tasks}
    counters = pool.read_counters() - earlier_counters
    return {name: report["elapsed_seconds"][name] for name in REPORTED_EVENTS} | {
        "host_count": len(first_output_seconds),
        "first_output": summarize_hosts(first_output_seconds.values()),
        "sent_mb": counters["sent_bytes"] // 10**6,
        "sent_page_mb": counters["sent_pages"] * 4096 // 10**6,
    }


def measure_parent(
    options: argparse.Namespace, pool: BenchmarkPool, is_detached: bool
) -> JsonObject:
    serve_flags = [*["--detach"] * is_detached, "--", *make_command(options.index, "{}")]
    start_time = time.monotonic()
    parent = pool.start_command("serve", PARENT_NAME, *serve_flags, stderr=subprocess.DEVNULL)
    if parent.stdout is None or parent.stdout.readline() != "ready\n":
        raise BenchmarkError("flockfork serve has failed")
    figures: JsonObject = {"serve_seconds": time.monotonic() - start_time}
    try:
        return figures | {name: measure_job(options, pool) for name in ("cold", "warm")}
    finally:
        parent.terminate()
        parent.wait()
        if is_detached:
            pool.run_command("remove-parent", PARENT_NAME)


def measure_floor(options: argparse.Namespace, pool: BenchmarkPool) -> list[float]:
    size_bytes = options.floor_mb * 10**6
    report = run_tcp_transfer(
        pool, "all-to-all", options.clones, size_bytes, uses_fresh_memory=True
    )
    return summarize_hosts(clone["seconds"] for clone in report["clones"])


def open_pool(
    options: argparse.Namespace, binary_directory: Path
) -> contextlib.AbstractContextManager[BenchmarkPool]:
    if options.existing_pool:
        return contextlib.nullcontext(attach_pool(binary_directory))
    return create_local_pool(binary_directory, [f"--hosts={options.clones + 1}", *options.up_flag])


def main() -> None:
    options = parse_arguments()
    if options.expected_sha256 is None:
        command = make_command(options.index, str(options.reads))
        expected_output = subprocess.check_output(command, stderr=subprocess.DEVNULL)
        options.expected_sha256 = hashlib.sha256(expected_output).hexdigest()
    for _ in range(options.runs):
        for directory in options.binary_directories:
            for kind in options.parents:
                with open_pool(options, directory.resolve()) as pool:
                    figures = measure_parent(options, pool, is_detached=kind == "detached")
                    if options.floor_mb is not None:
                        figures["floor"] = measure_floor(options, pool)
                case = {"binary_directory": str(directory), "parent": kind}
                print(json.dumps(case | round_floats(figures)), flush=True)


if __name__ == "__main__":
    main()
