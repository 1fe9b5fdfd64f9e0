"""Runs one submitting machine's parents and jobs for throughput_benchmark.py."""

import argparse
import contextlib
import fcntl
import json
import math
import os
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import termios
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path
from typing import Any

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, round_floats
from job_inputs import format_minimap2_command
from output_checksum import PIPE_BYTES, combine_checksums, compute_record_checksum
from throughput_workload import Job, User

PARENT_NAME = "throughput"
ERROR_TAIL_LENGTH = 1000
MAX_OPEN_JOB_COUNT = 1000
MAX_HEADER_BYTES = 64 << 10
OUTPUT_POLL_SECONDS = 0.05

_output_lock = threading.Lock()


def print_record(kind: str, record: JsonObject) -> None:
    with _output_lock:
        print(json.dumps(round_floats({"kind": kind} | record)), flush=True)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def _start_as_user(
    pool: BenchmarkPool, user: User, *arguments: str, **options: Any
) -> subprocess.Popen[str]:
    credentials = {"user": user.user_id, "group": user.user_id, "extra_groups": []}
    return pool.start_command(*arguments, cwd="/", **credentials, **options)


def _format_program_arguments(user: User, thread_count: int) -> list[str]:
    return ["--", *format_minimap2_command(Path(user.index_path), thread_count), "{1}", "{2}"]


@contextlib.contextmanager
def serve_parent(pool: BenchmarkPool, user: User, thread_count: int) -> Iterator[None]:
    program_arguments = _format_program_arguments(user, thread_count)
    with _start_as_user(pool, user, "serve", PARENT_NAME, *program_arguments) as server:
        try:
            assert server.stdout is not None
            if server.stdout.readline() != "ready\n":
                raise BenchmarkError(f"flockfork serve exited with status {server.wait()}")
            yield
        finally:
            server.terminate()


def _parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def _describe_clones(fork: JsonObject, clone_count: int, end_time: float) -> JsonObject:
    """`clone_count` clones were requested. One that never started has waited until `end_time`."""
    attempts = [[*clone["earlier_attempts"], clone][0] for clone in fork["members"]]
    # A lost host may not have recorded the start.
    start_times = [_parse_time(first["started_at"] or fork["admitted_at"]) for first in attempts]
    start_times = (start_times + [end_time] * clone_count)[:clone_count]
    received_bytes = [clone["paging"]["received_bytes"] for clone in fork["members"]]
    return {
        "growth_wait_seconds": statistics.fmean(start_times) - min(start_times),
        "cold_clone_count": sum(count > fork["image_bytes"] / 10 for count in received_bytes),
    }


def _condense_report(report: JsonObject) -> JsonObject:
    """Replaces the tasks by the totals of those that finished in each second of the job."""
    tasks = report.pop("slices")
    totals: dict[int, list[float]] = {}
    for task in tasks:
        total = totals.setdefault(int(task["commit_seconds"]), [0, 0])
        total[0] += 2 * task["record_count"]
        total[1] += task.get("cpu_seconds", 0)
    report["progress"] = [[second, *total] for second, total in sorted(totals.items())]
    return report


class Submitter:
    def __init__(self, pool: BenchmarkPool, options: argparse.Namespace) -> None:
        self._pool = pool
        self._options = options
        self._start_time: float = options.start_time or time.time()
        self._withdrawal_time: float | None = None
        self._concatenation_lock = threading.Lock()

    def run_backlog(self, jobs: Iterator[Job], concurrency: int, duration_seconds: float) -> None:
        """At the end, withdraws the jobs that have no records yet, and waits for the others."""
        end_time = self._withdrawal_time = self._start_time + duration_seconds
        jobs_lock = threading.Lock()

        def submit_jobs(_: int) -> None:
            while time.time() < end_time:
                with jobs_lock:
                    job = next(jobs)
                self.run_job(job)

        self._print_window(duration_seconds)
        with ThreadPoolExecutor(concurrency) as executor:
            list(executor.map(submit_jobs, range(concurrency)))

    def run_open_loop(self, arrivals: Iterable[tuple[float, Job]], duration_seconds: float) -> None:
        self._print_window(duration_seconds)
        futures = []
        with ThreadPoolExecutor(MAX_OPEN_JOB_COUNT) as executor:
            for arrival_seconds, job in arrivals:
                if arrival_seconds >= duration_seconds:
                    break
                sleep_until(self._start_time + arrival_seconds)
                futures.append(executor.submit(self.run_job, job))
        for future in futures:
            future.result()

    def run_job(self, job: Job) -> None:
        """Runs `job` and prints its record, which has an `error` unless the output is right."""
        read_count = job.count_reads()
        clone_count = min(
            self._options.clones, math.ceil(read_count / self._options.reads_per_clone)
        )
        record: JsonObject = {"mode": self._options.command, "host": socket.gethostname()}
        record |= {"user_id": job.user.user_id, "read_count": read_count}
        record["clone_count"] = clone_count
        with tempfile.TemporaryDirectory(dir=self._options.concatenate_in) as directory:
            shutil.chown(directory, job.user.user_id)
            record |= self._run_map(job, clone_count, Path(directory).resolve())
        print_record("job" if "end_time" in record else "withdrawn_job", record)

    def _print_window(self, duration_seconds: float) -> None:
        end_time = self._start_time + duration_seconds
        print_record("window", {"start_time": self._start_time, "end_time": end_time})

    def _run_map(self, job: Job, clone_count: int, directory: Path) -> JsonObject:
        report_path, log_path = directory / "report.json", directory / "log"
        arguments = ["map", f"--clones={clone_count}", "--output=-", f"--report={report_path}"]
        arguments += self._options.map_option + self._format_job_arguments(job, directory)
        expected_checksum = combine_checksums(lane.checksum for lane in job.lanes)
        sleep_until(self._start_time)
        record: JsonObject = {"start_time": time.time()}
        with (
            log_path.open("w") as log,
            _start_as_user(
                self._pool, job.user, *arguments, stderr=log, pipesize=PIPE_BYTES
            ) as process,
        ):
            if not self._wait_for_records(process):
                process.terminate()
                return record
            try:
                if (checksum := compute_record_checksum(process)) != expected_checksum:
                    record["error"] = f"the checksum is {checksum}, expected {expected_checksum}"
            except BenchmarkError:
                log_tail = log_path.read_text()[-ERROR_TAIL_LENGTH:]
                record["error"] = f"exit status {process.returncode}: {log_tail}"
        record["end_time"] = time.time()
        if "error" not in record:
            report = record["report"] = _condense_report(json.loads(report_path.read_text()))
            if "clone_count" in report:  # The forks of 0.3.0 do not grow.
                fork = self._pool.read_json("inspect", report["fork_id"])
                report |= _describe_clones(fork, clone_count, record["end_time"])
        return record

    def _wait_for_records(self, process: subprocess.Popen[str]) -> bool:
        """Returns False if the withdrawal time comes first. A queued job has written its header."""
        assert process.stdout is not None
        while self._withdrawal_time and process.poll() is None:
            unread_bytes = fcntl.ioctl(process.stdout, termios.FIONREAD, bytes(4))
            if int.from_bytes(unread_bytes, sys.byteorder) > MAX_HEADER_BYTES:
                break
            if time.time() >= self._withdrawal_time:
                return False
            time.sleep(OUTPUT_POLL_SECONDS)
        return True

    def _format_job_arguments(self, job: Job, directory: Path) -> list[str]:
        lane_paths_by_mate = list(zip(*(lane.mate_paths for lane in job.lanes)))
        if self._options.concatenate_in is None:
            inputs = [f"--input={','.join(paths)}" for paths in lane_paths_by_mate]
            return [*inputs, f"--parent={PARENT_NAME}"]
        arguments = []
        byte_count = sum(os.path.getsize(path) for lane in job.lanes for path in lane.mate_paths)
        if byte_count > shutil.disk_usage(directory).total:
            raise BenchmarkError(f"--concatenate-in is too small for a job of {byte_count} bytes")
        with self._concatenation_lock:
            while shutil.disk_usage(directory).free < byte_count:
                time.sleep(1)
            for mate, lane_paths in enumerate(lane_paths_by_mate, start=1):
                with (directory / f"reads.{mate}.fq.gz").open("wb") as mate_file:
                    subprocess.run(["cat", *lane_paths], stdout=mate_file, check=True)
                arguments.append(f"--input={mate_file.name}")
        return arguments + _format_program_arguments(job.user, self._options.threads)
