"""The throughput benchmark verifies outputs and keeps its fields. Nothing here asserts a speed."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH

BENCHMARK_PATH = Path(__file__).parents[2] / "bench" / "throughput_benchmark.py"
OPEN_LOOP = "open-loop --jobs-per-hour=14400"
TIMED_FLAGS = "--clones=2 --reads-per-clone=400 --max-lanes=3 --seconds=1"


class Benchmark:
    def __init__(self, pool, directory):
        self.directory = directory
        search_path = f"{directory}/bin:{BUILD_DIRECTORY}/bin:{pool.environment['PATH']}"
        environment = self.environment = pool.environment | {"PATH": search_path}
        self._options = dict(cwd=directory, env=environment, stdout=subprocess.PIPE, text=True)

    def run_command(self, arguments, check=True, **options):
        command = [BENCHMARK_PATH, *arguments.split()]
        return subprocess.run(command, check=check, timeout=300, **self._options, **options)

    def run_backlog(self, arguments):
        """A backlog withdraws the jobs that have no output in time, so this extends its window."""
        for seconds in (1, 4, 16, 64):
            flags = f"{TIMED_FLAGS} --seconds={seconds}"
            lines = self.run_command(f"backlog {arguments} {flags}").stdout
            if any(json.loads(line)["kind"] == "job" for line in lines.splitlines()):
                return lines
        raise TimeoutError(f"no job of `backlog {arguments}` had output within {seconds} s")

    def summarize_lines(self, lines):
        result = self.run_command("summarize - --window-seconds 0 3600", check=False, input=lines)
        return result.returncode, json.loads(result.stdout)

    @contextlib.contextmanager
    def start_command(self, arguments):
        with subprocess.Popen([BENCHMARK_PATH, *arguments.split()], **self._options) as process:
            try:
                yield process
            finally:
                process.terminate()


@pytest.fixture(scope="module")
def benchmark(shared_pool):
    # The build and pytest's directories may be private to root.
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        directory.chmod(0o755)
        (directory / "bin").mkdir()
        shutil.copytree(BUILD_DIRECTORY / "lib", directory / "lib")
        shutil.copy(FLOCKFORK_PATH, directory / "bin")
        benchmark = Benchmark(shared_pool, directory)
        benchmark.run_command("prepare inputs --megabases=1 --lane-reads=400")
        with benchmark.start_command("serve inputs") as server:
            assert server.stdout.readline() == "ready\n"
            yield benchmark


def test_summary_counts_the_reads_of_every_mode(benchmark):
    with benchmark.start_command("monitor --interval-seconds=2") as monitor:
        lines = benchmark.run_command(f"{OPEN_LOOP} inputs {TIMED_FLAGS}").stdout
        lines += "".join(map(benchmark.run_backlog, ("inputs --concatenate-in=.", "inputs")))
        lines += monitor.stdout.readline()
    records = list(map(json.loads, lines.splitlines()))
    jobs = [record for record in records if record["kind"] == "job"]
    assert {job["mode"] for job in jobs} == {"open-loop", "backlog"}
    lines = "".join(f"{json.dumps(record)}\n" for record in (records[0], *jobs, records[-1]))
    lines += benchmark.run_command("alone inputs --clones=2 --lane-counts 1 3").stdout

    exit_status, summary = benchmark.summarize_lines(lines)
    assert (exit_status, summary["errors"], summary["correct_job_count"]) == (0, [], len(jobs))
    assert summary["reads_per_hour"] == sum(job["read_count"] for job in jobs)
    assert {"counted_tasks", "idle", "other"} <= summary["worker_cpu_shares"].keys()
    assert summary["slowdown"]["p99"] >= summary["slowdown"]["median"] > 0


def test_output_with_another_checksum_fails_the_run(benchmark):
    users = json.loads((benchmark.directory / "inputs" / "workload.json").read_text())
    for user in users:
        user["lanes"] = [user["lanes"][0] | {"checksum": user["lanes"][1]["checksum"]}]
    (benchmark.directory / "workload.json").write_text(json.dumps(users))

    lines = benchmark.run_backlog(".")
    exit_status, summary = benchmark.summarize_lines(lines)
    assert (exit_status, summary["correct_job_count"]) == (1, 0)
    assert summary["errors"][0].startswith("the checksum is")


def test_backlog_withdraws_a_job_that_has_written_only_its_header(benchmark, monkeypatch):
    monkeypatch.setitem(benchmark.environment, "PATH", f"stub:{benchmark.environment['PATH']}")
    stub_path = benchmark.directory / "stub" / "flockfork"
    stub_path.parent.mkdir()
    stub_path.write_text("#!/bin/sh\necho @PG\nexec sleep infinity\n")
    stub_path.chmod(0o755)

    lines = benchmark.run_command(f"backlog inputs {TIMED_FLAGS}").stdout
    _, summary = benchmark.summarize_lines(lines)
    assert (summary["withdrawn_job_count"], summary["failed_job_count"]) == (2, 0)
