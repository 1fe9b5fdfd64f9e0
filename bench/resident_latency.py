#!/usr/bin/python3
"""Prints the fork time and the whole time of small jobs of warm resident parents as JSON."""

import argparse
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, create_local_pool

PARENT_NAME = "latency"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--clones", type=int, default=1, help="of each job; the pool has one more host")
    add_flag("--size-mib", type=int, nargs="+", default=[95, 11444], help="the parent's data")
    add_flag("--reads", type=int, default=1000, help="of each job")
    add_flag("--jobs", type=int, default=15, help="for each size")
    add_flag("--detach", action="store_true", help="use a detached parent")
    add_flag("--set", action="append", default=[], metavar="KEY=VALUE", help="daemon setting")
    binary_directory = Path(__file__).resolve().parent.parent / "build" / "bin"
    add_flag("--binary-directory", type=Path, default=binary_directory, help="has flockfork")
    return parser.parse_args()


def run_job(pool: BenchmarkPool, clone_count: int, reads_path: Path) -> JsonObject:
    report_path, output_path = reads_path.with_suffix(".json"), reads_path.with_suffix(".out")
    flags = [f"--clones={clone_count}", f"--input={reads_path}", f"--output={output_path}"]
    flags += [f"--parent={PARENT_NAME}", f"--report={report_path}", "--allow-split-dependence"]
    start_time = time.monotonic()
    pool.run_command("map", *flags)
    job_seconds = time.monotonic() - start_time
    if output_path.read_bytes() != reads_path.read_bytes():
        raise BenchmarkError(f"{output_path} differs from the input")
    report = json.loads(report_path.read_text())
    return {
        "fork_ms": 1000 * (report["elapsed_seconds"]["queued"] + report["start_latency_seconds"]),
        "job_ms": 1000 * job_seconds,
        "clone_count": report["clone_count"],
    }


def measure_parent(
    pool: BenchmarkPool, options: argparse.Namespace, size_mib: int, directory: Path
) -> list[JsonObject]:
    guest = [pool.binary_directory / "latency_guest", size_mib, "copy", "{}"]
    parent = pool.start_command("serve", PARENT_NAME, *["--detach"] * options.detach, "--", *guest)
    if parent.stdout is None or parent.stdout.readline() != "ready\n":
        raise BenchmarkError("flockfork serve has failed")
    (directory / "warm-up.fq").write_text("@read-all-pages\nACGT\n+\nIIII\n")
    with (directory / "reads.fq").open("w") as file:
        for index in range(options.reads):
            bases = "".join(random.choices("ACGT", k=150))
            print(f"@read{index}", bases, "+", "I" * len(bases), sep="\n", file=file)
    for _ in range(3):
        run_job(pool, options.clones, directory / "warm-up.fq")
    jobs = [run_job(pool, options.clones, directory / "reads.fq") for _ in range(options.jobs)]
    parent.terminate()
    parent.wait()
    return jobs


def main() -> None:
    options = parse_arguments()
    flags = [f"--hosts={options.clones + 1}", *(f"--set={setting}" for setting in options.set)]
    for size_mib in options.size_mib:
        with (
            tempfile.TemporaryDirectory() as directory,
            create_local_pool(options.binary_directory.resolve(), flags) as pool,
        ):
            jobs = measure_parent(pool, options, size_mib, Path(directory))
        figures: JsonObject = {"size_mib": size_mib}
        for name in jobs[0]:
            values = sorted(round(job[name], 1) for job in jobs)
            figures[name] = dict(min=values[0], median=statistics.median(values), max=values[-1])
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
