#!/usr/bin/python3
"""Prints the time of a resident minimap2's first job on a new local pool as JSON.

The job should be small, so that the transfer of the index dominates it. Its records must equal
those of a plain run.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from benchmark_pool import BenchmarkError, JsonObject, create_local_pool, round_floats  # noqa: E402


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("index", type=Path, help="from minimap2 -x sr -d")
    add_flag("reads", type=Path, help="FASTQ")
    add_flag("--clones", type=int, default=2, help="the pool has one more host")
    add_flag("--parents", nargs="+", choices=["attached", "detached"], default=["attached"])
    add_flag("--runs", type=int, default=3, help="of each case, alternately")
    add_flag("--up-flag", action="append", default=[], help="for flockfork local up")
    binary_directory = Path(__file__).resolve().parents[2] / "build" / "bin"
    add_flag("--binary-directories", type=Path, nargs="+", default=[binary_directory])
    return parser.parse_args()


def make_command(index_path: Path, reads_argument: str) -> list[str]:
    return ["minimap2", "-t", "4", "-x", "sr", str(index_path.resolve()), reads_argument]


def measure_first_job(
    options: argparse.Namespace, binary_directory: Path, is_detached: bool, expected_output: bytes
) -> JsonObject:
    up_flags = [f"--hosts={options.clones + 1}", *options.up_flag]
    with (
        tempfile.TemporaryDirectory() as directory,
        create_local_pool(binary_directory.resolve(), up_flags) as pool,
    ):
        serve_flags = [*["--detach"] * is_detached, "--", *make_command(options.index, "{}")]
        parent = pool.start_command("serve", "cold", *serve_flags, stderr=subprocess.DEVNULL)
        if parent.stdout is None or parent.stdout.readline() != "ready\n":
            raise BenchmarkError("flockfork serve has failed")
        output_path = Path(directory) / "output.paf"
        flags = [f"--clones={options.clones}", f"--input={options.reads.resolve()}"]
        flags += ["--parent=cold", f"--output={output_path}", "--allow-split-dependence"]
        figures: JsonObject = {}
        for name in ("cold", "warm"):
            start_time = time.monotonic()
            pool.run_command("map", *flags)
            figures[f"{name}_seconds"] = time.monotonic() - start_time
            if output_path.read_bytes() != expected_output:
                raise BenchmarkError(f"the {name} job's output differs from that of a plain run")
        figures["sent_mb"] = pool.read_counters()["sent_bytes"] // 10**6
        parent.terminate()
        parent.wait()
    return figures


def main() -> None:
    options = parse_arguments()
    command = make_command(options.index, str(options.reads))
    expected_output = subprocess.check_output(command, stderr=subprocess.DEVNULL)
    for _ in range(options.runs):
        for directory in options.binary_directories:
            for kind in options.parents:
                figures = measure_first_job(options, directory, kind == "detached", expected_output)
                case = {"binary_directory": str(directory), "parent": kind}
                print(json.dumps(case | round_floats(figures)), flush=True)


if __name__ == "__main__":
    main()
