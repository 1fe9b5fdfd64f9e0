#!/usr/bin/python3
"""Times `flockfork map` with minimap2 on a running pool, and the limits that apply to it.

Prints one JSON object for each CASE:
  limits  bare decompression of the input and the output, cksum, and TCP to and from this host
  stream  the scan of the input on an idle host, then its transfer to clones that count its lines
  merge   the whole job, but the output is read only after the last commit
  job     the whole job, with the output piped into cksum

Without a CASE it only generates the inputs. flockfork and the other programs of the build,
minimap2, wgsim, bgzip and zstd must be in PATH.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, attach_pool
from map_inputs import READ_KINDS, generate_index, generate_output_sample, generate_reads

PROBE_CLONE_COUNT = 8
CHECKSUM_PROBE_BYTES = 2 << 30
PIPE_BYTES = 1 << 20
SAMPLE_INTERVAL_SECONDS = 2.0


@dataclass(frozen=True)
class HostSample:
    seconds: float
    busy_cpu_seconds: float
    received_bytes: int
    sent_bytes: int

    def subtract(self, start: "HostSample") -> JsonObject:
        return {name: round(value - vars(start)[name], 2) for name, value in vars(self).items()}


def sample_host(pool: BenchmarkPool) -> HostSample:
    """Reads the counters of the parent's host. On a local pool, the CPU time is the machine's."""
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:8]]
    if pool.is_local():
        (row,) = [row for row in pool.read_json("local", "traffic") if row["host"] == "host0"]
        traffic = (row["received_bytes"], row["sent_bytes"])
    else:
        lines = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        # The maximum, because a tunnel's bytes also pass the interface that carries it.
        traffic = max((int(words[1]), int(words[9])) for words in lines if words[0] != "lo:")
    return HostSample(time.monotonic(), (sum(ticks) - ticks[3] - ticks[4]) / 100, *traffic)


def measure_seconds(commands: Sequence[str]) -> float:
    """Runs the shell commands at the same time."""
    start_time = time.monotonic()
    processes = [subprocess.Popen(line, shell=True, stdout=subprocess.DEVNULL) for line in commands]
    if any([process.wait() for process in processes]):
        raise BenchmarkError(f"one of {commands} failed")
    return round(time.monotonic() - start_time, 2)


def measure_checksum_rate() -> int:
    """Returns the bytes per second that cksum takes from a pipe of the size that map uses."""
    block = bytes(PIPE_BYTES)
    start_time = time.monotonic()
    with subprocess.Popen(
        "cksum", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, pipesize=PIPE_BYTES
    ) as process:
        assert process.stdin is not None
        for _ in range(CHECKSUM_PROBE_BYTES // PIPE_BYTES):
            process.stdin.write(block)
    return round(CHECKSUM_PROBE_BYTES / (time.monotonic() - start_time))


def measure_zstd_rate(path: Path) -> int:
    """Returns the bytes per second that one thread decodes, in the chunks of stored results."""
    output = subprocess.check_output(["zstd", "-q", "-b1", "-i1", "-B1M", path], text=True)
    return round(float(re.findall(r"([\d.]+) MB/s", output)[-1]) * 1e6)


@dataclass
class MapBenchmark:
    pool: BenchmarkPool
    options: argparse.Namespace
    index_path: Path
    read_paths: list[Path]
    sample_path: Path
    report_path: Path

    def measure_limits(self) -> JsonObject:
        package_directory = self.pool.binary_directory.parent / "lib/python3/dist-packages"
        self.pool.environment["PYTHONPATH"] = str(package_directory)
        link_rates = self.pool.run_command(
            *("run", "--", sys.executable, Path(__file__).with_name("parent_link_probe.py")),
            min(PROBE_CLONE_COUNT, self.options.clones),
            json.dumps(self.pool.get_ready_addresses()),
        )
        decompressions = [f"read_parsers '{path}' isal" for path in self.read_paths]
        return {
            "input_bytes": sum(path.stat().st_size for path in self.read_paths),
            "decompression_seconds": measure_seconds(decompressions),
            "zstd_bytes_per_second": measure_zstd_rate(self.sample_path),
            "checksum_bytes_per_second": measure_checksum_rate(),
            "link_bytes_per_second": json.loads(link_rates),
        }

    def start_map(self, *command: object, options: Sequence[str] = ()) -> subprocess.Popen[str]:
        placeholders = [f"{{{index + 1}}}" for index in range(len(self.read_paths))]
        return self.pool.start_command(
            *("map", f"--clones={self.options.clones}", "--output=-", "--stream-input"),
            *(f"--input={path}" for path in self.read_paths),
            *(f"--report={self.report_path}", *self.options.map_option, *options),
            *("--", *command, *placeholders),
        )

    def start_minimap2(self) -> subprocess.Popen[str]:
        preset = READ_KINDS[self.options.reads].minimap2_preset
        return self.start_map("minimap2", "-v", 1, "-t", 2, "-ax", preset, self.index_path)

    def finish_map(self, process: subprocess.Popen[str], start: HostSample) -> JsonObject:
        """Reads the output. Each timeline row is received MB, sent MB and busy CPU seconds."""
        samples = [start]
        is_finished = threading.Event()

        def collect_samples() -> None:
            while not is_finished.wait(SAMPLE_INTERVAL_SECONDS):
                samples.append(sample_host(self.pool))

        threading.Thread(target=collect_samples, daemon=True).start()
        checksum = subprocess.check_output("cksum", stdin=process.stdout, text=True)
        exit_status = process.wait()
        is_finished.set()
        if exit_status != 0:
            raise BenchmarkError(f"flockfork map exited with {exit_status}")
        figures = {"cksum": checksum.strip(), "parent_host": sample_host(self.pool).subtract(start)}
        report = json.loads(self.report_path.read_text())
        slices = report.pop("slices")
        report["streamed_bytes"] = sum(row["streamed_bytes"] for row in slices)
        if self.options.details:
            steps = [end.subtract(begin) for begin, end in zip(samples, samples[1:])]
            report["timeline"] = [
                (row["received_bytes"] >> 20, row["sent_bytes"] >> 20, row["busy_cpu_seconds"])
                for row in steps
            ]
            report["commit_seconds"] = [round(row.get("commit_seconds", 0), 1) for row in slices]
        return figures | dict(report)

    def wait_for_commits(self, process: subprocess.Popen[str], earlier_forks: list[str]) -> None:
        while not (fork_ids := set(self.list_fork_ids()) - set(earlier_forks)):
            if process.poll() is not None:
                raise BenchmarkError(f"flockfork map exited with {process.returncode}")
            time.sleep(1)
        self.pool.run_command("wait", fork_ids.pop())

    def list_fork_ids(self) -> list[str]:
        return [fork["fork_id"] for fork in self.pool.read_json("forks")]

    def run_case(self, case: str) -> JsonObject:
        if case == "limits":
            return self.measure_limits()
        earlier_forks = self.list_fork_ids()
        start = sample_host(self.pool)
        if case == "stream":
            script = 'sleep "$0"; exec wc -l "$@"'
            command = ("sh", "-c", script, self.options.load_seconds)
            process = self.start_map(*command, options=["--allow-split-dependence"])
        else:
            process = self.start_minimap2()
        if case == "merge":
            self.wait_for_commits(process, earlier_forks)
            start = sample_host(self.pool)
        return self.finish_map(process, start)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path, help="for the generated inputs")
    parser.add_argument("cases", nargs="*", metavar="CASE")
    parser.add_argument("--megabases", type=int, default=663, help="663 give a 3 GB index")
    parser.add_argument("--records", type=int, default=10_000_000, help="in each input file")
    parser.add_argument("--reads", choices=READ_KINDS, default="constant")
    parser.add_argument("--clones", type=int, default=64)
    parser.add_argument(
        "--load-seconds", type=float, default=10, help="of the stand-in for the index in `stream`"
    )
    parser.add_argument("--map-option", action="append", default=[], help="for flockfork map")
    parser.add_argument("--details", action="store_true", help="adds a timeline and the commits")
    options = parser.parse_intermixed_args()
    if unknown_cases := set(options.cases) - {"limits", "stream", "merge", "job"}:
        parser.error(f"unknown cases: {', '.join(unknown_cases)}")
    return options


def main() -> None:
    options = parse_options()
    directory = options.directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    index_path = generate_index(directory, options.megabases, READ_KINDS[options.reads])
    read_paths = generate_reads(directory, options.megabases, options.reads, options.records)
    sample_path = generate_output_sample(index_path, read_paths, READ_KINDS[options.reads])
    flockfork_path = shutil.which("flockfork") or sys.exit("flockfork is not in PATH")
    pool = attach_pool(Path(flockfork_path).parent)
    with tempfile.NamedTemporaryFile() as report_file:
        report_path = Path(report_file.name)
        benchmark = MapBenchmark(pool, options, index_path, read_paths, sample_path, report_path)
        for case in options.cases:
            print(json.dumps({"case": case} | benchmark.run_case(case)), flush=True)


if __name__ == "__main__":
    main()
