#!/usr/bin/python3
"""Times the whole job on a running pool: minimap2 from two gzip files to SAM in a pipe.

Generates the inputs, then prints one JSON line for each CASE:
  standalone  one minimap2 process on this host
  peer        the job without Flockfork; peer_server.py must run on the hosts
  floors      the compute, input and output floors; follows `peer`, whose pieces it aligns again
  new-parent  `flockfork map`, which loads the index
  resident    `flockfork map --parent`; the parent is started before the first such case

These cases use the resident parent too, and concern sorted, indexed BAM:
  sorted         `flockfork map --sort`; it replaces the file of the previous such case
  samtools-sort  `flockfork map` piped into `samtools sort`
  digest         stores a digest of the records in any order, as `standalone` does
  check-sorted   checks the last file of `sorted` against that digest; it needs no other host

These have their input and output in --storage, check each output, and need standalone or digest:
  storage-sorted  `flockfork map --sort`
  storage-bam     `flockfork map` to BAM in input order
  storage-floor   the hosts of `peer` read the input, and write as many bytes as the last of these

These take a whole genome in four lanes from --storage to a marked CRAM there:
  genome-host           runs on each of --peer-hosts, and serves the next five cases
  genome-input          the hosts generate the lanes
  genome-floor          the compute floor
  genome-digest         stores a digest of plain minimap2's records
  genome-peer           the job without Flockfork
  genome-storage-floor  the hosts read the input, and write as many bytes as the last job
  genome-job            a detached job of the detached --parent
  genome-check          checks the last job's records and their order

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
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from benchmark_pool import BenchmarkError, JsonObject, find_pool, round_floats
from genome.cases import GENOME_CASES, GenomeBenchmark
from host_monitor import TICKS_PER_SECOND, monitor_job, read_stat_file
from job_inputs import (
    DEFAULT_MEGABASE_COUNT,
    READ_KINDS,
    format_minimap2_command,
    generate_index,
    generate_reads,
)
from output_checksum import compute_record_checksum
from peer_client import Peer
from peer_server import wait_for_success
from plain_storage import PlainStorage
from sorted_job import (
    check_sorted_bam,
    compute_record_digests,
    describe_sorted_job,
    run_samtools_sort,
)
from stored_bam import check_stored_bam

SORTED_CASES = ("sorted", "samtools-sort", "check-sorted")
STORAGE_CASES = ("storage-sorted", "storage-bam", "storage-floor")
PIPE_CASES = ("standalone", "peer", "floors", "new-parent", "resident", "digest")
CASES = (*PIPE_CASES, *SORTED_CASES, *STORAGE_CASES, *GENOME_CASES)
DIGEST_NAMES = ("checksum", "digest", "ordered_digest")
REFERENCE_FIGURES = {*DIGEST_NAMES, "compressed_output_bytes", "floor_seconds"}

# Reads the standard output of a process.
OutputConsumer = Callable[[subprocess.Popen[Any]], JsonObject]


def checksum_output(process: subprocess.Popen[Any]) -> JsonObject:
    return {"checksum": compute_record_checksum(process)}


def digest_output(process: subprocess.Popen[Any]) -> JsonObject:
    return dict(zip(DIGEST_NAMES, compute_record_digests(process)))


class JobBenchmark:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self._options = options
        self._stack = stack
        self._pool = find_pool()
        index_path = generate_index(options.directory.resolve(), options.megabases)
        self._index_path = index_path
        self._minimap2_command = format_minimap2_command(index_path, options.threads)
        self._read_paths = generate_reads(index_path, options.kind, options.reads, options.seed)
        self._reference_path = self._read_paths[0].with_suffix(".reference.json")
        self._reference: JsonObject = {}
        self._file_checksums: dict[str, str] = {}  # By case.
        if self._reference_path.exists():
            self._reference = json.loads(self._reference_path.read_text())

    def run_case(self, case: str) -> JsonObject:
        if case in SORTED_CASES:
            return self._run_sorted_case(case)
        if case in STORAGE_CASES:
            return self._run_storage_case(case)
        if case == "floors":
            if "compressed_output_bytes" not in self._reference:
                raise BenchmarkError("the case floors needs the case peer before it")
            figures = self._create_peer().measure_floors(self._reference["compressed_output_bytes"])
            self._get_host_floors()["compute"] = figures["floor_seconds"]["compute"]
        elif case == "standalone":
            figures = monitor_job(self._run_standalone)
        elif case == "peer":
            figures = monitor_job(self._create_peer().run_job)
        else:
            if "checksum" not in self._reference:
                raise BenchmarkError(f"the case {case} needs the case standalone or peer before it")
            arguments = ["--", *self._minimap2_command, "{1}", "{2}"]
            if case != "new-parent":
                arguments = [self._format_parent_option()]
            consume_output = digest_output if case == "digest" else checksum_output
            figures = monitor_job(lambda: self._run_map(["--output=-", *arguments], consume_output))
        self._update_reference(figures)
        if "job_seconds" in figures and "floor_seconds" in self._reference:
            floors = figures["floor_seconds"] = self._reference["floor_seconds"]
            figures["floor_ratio"] = figures["job_seconds"] / max(floors.values())
        return figures

    def _run_sorted_case(self, case: str) -> JsonObject:
        if case == "check-sorted":
            if "digest" not in self._reference:
                raise BenchmarkError("the case check-sorted needs standalone or digest before it")
            paths = self._get_bam_path("sorted"), self._get_bam_path("samtools-sort")
            return check_sorted_bam(*paths, self._reference["digest"])
        bam_path = self._get_bam_path(case)
        bam_path.unlink(missing_ok=True)  # The disk may have no space for two.
        arguments = [self._format_parent_option()]
        if case == "sorted":
            arguments += ["--sort", f"--output={bam_path}"]
            figures = monitor_job(lambda: self._run_map(arguments, lambda _: {}))
        else:
            sort_output = functools.partial(run_samtools_sort, bam_path=bam_path)
            figures = monitor_job(lambda: self._run_map([*arguments, "--output=-"], sort_output))
        self._update_reference(figures)
        figures |= describe_sorted_job(figures, bam_path, self._reference)
        checksum = figures["file_checksum"]
        if checksum != (expected := self._file_checksums.setdefault(case, checksum)):
            raise BenchmarkError(f"{bam_path} has the checksum {checksum}, expected {expected}")
        return figures

    def _run_storage_case(self, case: str) -> JsonObject:
        storage = self._options.storage
        if not storage or "ordered_digest" not in self._reference:
            raise BenchmarkError(f"the case {case} needs --storage, and standalone or digest first")
        for path in self._read_paths:
            storage.upload_file(path)
        floors = self._get_host_floors()
        figures: JsonObject = {"clone_count": self._options.clones, "floor_seconds": floors}
        if case != "storage-floor":
            figures |= self._run_storage_job(storage, is_sorted=case == "storage-sorted")
            self._reference["stored_output_bytes"] = figures["file_bytes"]
            if "compute" in floors:
                figures["floor_ratio"] = figures["job_seconds"] / floors["compute"]
        elif output_bytes := self._reference.get("stored_output_bytes"):
            floors["storage"] = self._create_peer().measure_storage_floor(output_bytes)
        else:
            raise BenchmarkError("the case storage-floor needs another storage case before it")
        self._update_reference({})
        return figures

    def _run_storage_job(self, storage: PlainStorage, is_sorted: bool) -> JsonObject:
        file_name = "output.bam"
        storage.delete_file(file_name)  # The storage may have no space for two.
        arguments = [self._format_parent_option(), f"--output={storage.get_name(file_name)}"]
        arguments += ["--sort"] * is_sorted
        input_names = [storage.get_name(path.name) for path in self._read_paths]
        start_cpu_seconds = self._read_local_cpu_seconds()
        figures = monitor_job(lambda: self._run_map(arguments, lambda _: {}, input_names))
        cpu_seconds = self._read_local_cpu_seconds() - start_cpu_seconds
        if not self._pool.is_local():
            states = figures["cpu_seconds_by_state"]
            cpu_seconds = sum(states[name] for name in states.keys() - {"idle", "iowait", "steal"})
        file_bytes = check_stored_bam(storage, file_name, is_sorted, self._reference)
        job_bytes = file_bytes + sum(path.stat().st_size for path in self._read_paths)
        return figures | {
            "file_bytes": file_bytes,
            "submitter_cpu_seconds": cpu_seconds,
            "submitter_byte_share": (figures["received_bytes"] + figures["sent_bytes"]) / job_bytes,
        }

    def _read_local_cpu_seconds(self) -> float:
        """Returns the CPU time of the ended commands, and of host0's daemon on a local pool."""
        tick_count = 0
        if self._pool.is_local():
            _, tick_count = read_stat_file(Path(f"/proc/{self._pool.get_node_pids()['host0']}"))
        return tick_count / TICKS_PER_SECOND + os.times().children_user + os.times().children_system

    def _get_host_floors(self) -> dict[str, float]:
        """Returns the stored floors for the value of --clones."""
        floors: dict[str, dict[str, float]] = self._reference.setdefault("floors_by_clones", {})
        return floors.setdefault(str(self._options.clones), {})

    def _get_bam_path(self, case: str) -> Path:
        return self._read_paths[0].with_suffix(f".{case}.bam")

    def _format_parent_option(self) -> str:
        return f"--parent={self._options.parent or self._own_parent_name}"

    def _update_reference(self, figures: JsonObject) -> None:
        checksum = figures.get("checksum")
        if checksum and checksum != (expected := self._reference.get("checksum", checksum)):
            raise BenchmarkError(f"the output's checksum is {checksum}, expected {expected}")
        for name in figures.keys() & REFERENCE_FIGURES:
            self._reference[name] = figures[name]
        # A job can receive faster than the probe did, which proves a lower floor.
        peak_rate = 1e6 * max((step[0] for step in figures.get("timeline", ())), default=0)
        if peak_rate and (floors := self._reference.get("floor_seconds")):
            output_seconds = self._reference["compressed_output_bytes"] / peak_rate
            floors["output"] = min(floors["output"], output_seconds)
        self._reference_path.write_text(json.dumps(self._reference))

    def _create_peer(self) -> Peer:
        addresses = self._options.peer_hosts
        if not addresses and self._pool.is_local():
            addresses = self._local_peer_addresses
        elif not addresses:
            pool_addresses = set(self._pool.get_ready_addresses().values())
            addresses = sorted(pool_addresses - {self._pool.clock_address})[: self._options.clones]
        return Peer(addresses, self._read_paths, self._options.reads)

    @functools.cached_property
    def _local_peer_addresses(self) -> list[str]:
        """Starts peer_server.py on the hosts of a local pool."""
        options = self._options
        flags = [f"--megabases={options.megabases}", f"--threads={options.threads}"]
        flags += [f"--storage={options.storage.prefix}"] if options.storage else []
        hosts = [f"host{index + 1}" for index in range(options.clones)]
        for host in hosts:
            temporary_directory = tempfile.TemporaryDirectory(dir=self._index_path.parent)
            directory = Path(self._stack.enter_context(temporary_directory))
            (directory / self._index_path.name).symlink_to(self._index_path)
            server_path = Path(__file__).with_name("peer_server.py")
            self._start_server("local", "exec", host, "--", server_path, directory, *flags)
        addresses = self._pool.get_ready_addresses()
        return [addresses[host] for host in hosts]

    def _run_standalone(self) -> JsonObject:
        command = [*self._minimap2_command, *map(str, self._read_paths), f"-t{os.cpu_count()}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            return digest_output(process)

    @functools.cached_property
    def _own_parent_name(self) -> str:
        name = f"benchmark-{os.getpid()}"
        self._start_server("serve", name, "--", *self._minimap2_command, "{1}", "{2}")
        return name

    def _start_server(self, *arguments: object) -> None:
        server = self._pool.start_command(*arguments)
        self._stack.enter_context(server)
        self._stack.callback(server.terminate)
        assert server.stdout is not None
        if server.stdout.readline() != "ready\n":
            raise BenchmarkError(f"flockfork {arguments[0]} exited with status {server.wait()}")

    def _run_map(
        self, arguments: list[str], consume_output: OutputConsumer, input_names: Sequence[str] = ()
    ) -> JsonObject:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory) / "report.json"
            process = self._pool.start_command(
                *("map", f"--clones={self._options.clones}"),
                *(f"--input={path}" for path in input_names or self._read_paths),
                *(f"--report={report_path}", *self._options.map_option, *arguments),
            )
            with process:
                figures = consume_output(process)
                wait_for_success([process])
            report = json.loads(report_path.read_text())
        totals = {name: value for name, value in report.items() if not isinstance(value, list)}
        return figures | {"report": totals}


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
    add_argument("--storage", type=PlainStorage, help="a shared directory, or s3://BUCKET[/PATH]")
    add_argument("--map-option", action="append", default=[], help="for flockfork map")
    add_argument("--details", action="store_true", help="add this host's timeline")
    options = parser.parse_intermixed_args()
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {', '.join(unknown_cases)}")
    if len({case in GENOME_CASES for case in options.cases}) > 1:
        parser.error("the genome cases have their own input, so run them separately")
    return options


def enter_submitting_host() -> None:
    """On a local pool, restarts this program on host0, whose link it then measures."""
    pool = find_pool()
    if not pool.is_local() or os.geteuid() != 0:
        return
    if not os.path.samefile("/proc/self/ns/net", f"/proc/{pool.get_node_pids()['host0']}/ns/net"):
        os.execvp("flockfork", ["flockfork", "local", "exec", "host0", "--", *sys.orig_argv])


def main() -> None:
    options = parse_options()
    try:
        is_genome = not set(options.cases).isdisjoint(GENOME_CASES)
        if not is_genome:
            enter_submitting_host()
        with contextlib.ExitStack() as stack:
            benchmark: GenomeBenchmark | JobBenchmark
            benchmark = GenomeBenchmark(options) if is_genome else JobBenchmark(options, stack)
            for case in options.cases:
                figures = round_floats({"case": case} | benchmark.run_case(case))
                if not options.details:
                    figures.pop("timeline", None)
                print(json.dumps(figures), flush=True)
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"benchmark: {error}")


if __name__ == "__main__":
    main()
