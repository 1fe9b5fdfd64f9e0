#!/usr/bin/python3
"""Times the whole job on a running pool: minimap2 from two gzip files to SAM in a pipe.

Generates the inputs, then prints one JSON line for each CASE:
  standalone  one minimap2 process on this host
  peer        the job without Flockfork; peer_server.py must run on the hosts
  floors      the compute, input and output floors; follows `peer`, whose pieces it aligns again
  new-parent  `flockfork map`, which loads the index
  resident    `flockfork map --parent`; the parent is started before the first such case

`standalone` and `peer` store the expected checksum, and `floors` the floors, beside the inputs.
An output with another checksum ends the benchmark. The build's programs must be in PATH.
"""

import argparse
import contextlib
import functools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmark_pool import BenchmarkError, JsonObject, find_pool, round_floats
from host_monitor import monitor_job
from job_inputs import (
    DEFAULT_MEGABASE_COUNT,
    READ_KINDS,
    format_minimap2_command,
    generate_index,
    generate_reads,
)
from output_checksum import compute_record_checksum
from peer_client import Peer

CASES = ("standalone", "peer", "floors", "new-parent", "resident")


class JobBenchmark:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self._options = options
        self._stack = stack
        self._pool = find_pool()
        index_path = generate_index(options.directory.resolve(), options.megabases)
        self._minimap2_command = format_minimap2_command(index_path, options.threads)
        self._read_paths = generate_reads(index_path, options.kind, options.reads, options.seed)
        self._reference_path = self._read_paths[0].with_suffix(".reference.json")
        self._reference: JsonObject = {}
        if self._reference_path.exists():
            self._reference = json.loads(self._reference_path.read_text())

    def run_case(self, case: str) -> JsonObject:
        if case == "floors":
            if "compressed_output_bytes" not in self._reference:
                raise BenchmarkError("the case floors needs the case peer before it")
            figures = self._create_peer().measure_floors(self._reference["compressed_output_bytes"])
        elif case == "standalone":
            figures = monitor_job(self._run_standalone)
        elif case == "peer":
            figures = monitor_job(self._create_peer().run_job)
        else:
            if "checksum" not in self._reference:
                raise BenchmarkError(f"the case {case} needs the case standalone or peer before it")
            arguments = ["--", *self._minimap2_command, "{1}", "{2}"]
            if case == "resident":
                arguments = [f"--parent={self._options.parent or self._own_parent_name}"]
            figures = monitor_job(lambda: self._run_map(arguments))
        self._update_reference(figures)
        if "job_seconds" in figures and "floor_seconds" in self._reference:
            floors = figures["floor_seconds"] = self._reference["floor_seconds"]
            figures["floor_ratio"] = figures["job_seconds"] / max(floors.values())
        if not self._options.details:
            figures.pop("timeline", None)
        return figures

    def _update_reference(self, figures: JsonObject) -> None:
        checksum = figures.get("checksum")
        if checksum and checksum != (expected := self._reference.get("checksum", checksum)):
            raise BenchmarkError(f"the output's checksum is {checksum}, expected {expected}")
        for name in figures.keys() & {"checksum", "compressed_output_bytes", "floor_seconds"}:
            self._reference[name] = figures[name]
        # A job can receive faster than the probe did, which proves a lower floor.
        peak_rate = 1e6 * max((step[0] for step in figures.get("timeline", ())), default=0)
        if peak_rate and (floors := self._reference.get("floor_seconds")):
            output_seconds = self._reference["compressed_output_bytes"] / peak_rate
            floors["output"] = min(floors["output"], output_seconds)
        self._reference_path.write_text(json.dumps(self._reference))

    def _create_peer(self) -> Peer:
        addresses = self._options.peer_hosts
        if not addresses:
            pool_addresses = set(self._pool.get_ready_addresses().values())
            addresses = sorted(pool_addresses - {self._pool.clock_address})[: self._options.clones]
        return Peer(addresses, self._read_paths, self._options.reads)

    def _run_standalone(self) -> JsonObject:
        command = [*self._minimap2_command, *map(str, self._read_paths), f"-t{os.cpu_count()}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            return {"checksum": compute_record_checksum(process)}

    @functools.cached_property
    def _own_parent_name(self) -> str:
        name = f"benchmark-{os.getpid()}"
        server = self._pool.start_command(
            "serve", name, "--", *self._minimap2_command, "{1}", "{2}"
        )
        self._stack.enter_context(server)
        self._stack.callback(server.terminate)
        assert server.stdout is not None
        if server.stdout.readline() != "ready\n":
            raise BenchmarkError(f"flockfork serve exited with status {server.wait()}")
        return name

    def _run_map(self, arguments: list[str]) -> JsonObject:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory) / "report.json"
            process = self._pool.start_command(
                *("map", f"--clones={self._options.clones}", "--output=-", "--stream-input"),
                *(f"--input={path}" for path in self._read_paths),
                *(f"--report={report_path}", *self._options.map_option, *arguments),
            )
            with process:
                checksum = compute_record_checksum(process)
            report = json.loads(report_path.read_text())
        totals = {name: value for name, value in report.items() if not isinstance(value, list)}
        return {"checksum": checksum, "report": totals}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_argument = parser.add_argument
    add_argument("directory", type=Path, help="for the generated inputs")
    add_argument("cases", nargs="*", metavar="CASE")
    add_argument("--megabases", type=int, default=DEFAULT_MEGABASE_COUNT, help="of the genome")
    add_argument("--reads", type=int, default=200_000_000, help="in both files together")
    add_argument("--kind", choices=READ_KINDS, default="ordinary", help="of the reads")
    add_argument("--seed", type=int, default=1, help="of the reads")
    add_argument("--clones", type=int, default=64, help="hosts that work on the job")
    add_argument("--threads", type=int, default=4, help="of minimap2")
    add_argument("--parent", help="resident: use this running parent")
    add_argument("--peer-hosts", type=lambda text: text.split(","), help="default: the pool's")
    add_argument("--map-option", action="append", default=[], help="for flockfork map")
    add_argument("--details", action="store_true", help="add this host's timeline")
    options = parser.parse_intermixed_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {', '.join(unknown_cases)}")
    return options


def main() -> None:
    options = parse_options()
    try:
        with contextlib.ExitStack() as stack:
            benchmark = JobBenchmark(options, stack)
            for case in options.cases:
                figures = round_floats({"case": case} | benchmark.run_case(case))
                print(json.dumps(figures), flush=True)
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"benchmark: {error}")


if __name__ == "__main__":
    main()
