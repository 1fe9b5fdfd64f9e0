"""Runs parents and commands as a user would, and records what they return."""

import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
import zlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from promises.history import record_event
from promises.scenarios import Plan

COMMAND_TIMEOUT_SECONDS = 30.0
# The time that a pool without faults gets to finish its forks. It exceeds the default timeout
# after which a clone without a page source fails.
LIVENESS_SECONDS = 100.0
AUDIT_THREAD_COUNT = 8


def compute_digest(data: bytes) -> str:
    return f"{len(data)}:{zlib.crc32(data)}"


def stage_workload(workload: Path, library_directory: Path, directory: Path) -> Path:
    """Copies `workload` and libflockfork to `directory`, where every user can execute them."""
    for library in library_directory.glob("libflockfork.so*"):
        shutil.copy(library, directory)
    directory.chmod(0o755)
    return Path(shutil.copy(workload, directory))


class Client:
    """Uses the local pool in environment["FLOCKFORK_POOL"], or else this machine's daemon."""

    def __init__(
        self, flockfork: Path, workload: Path, history_directory: Path, environment: dict[str, str]
    ) -> None:
        self.flockfork = flockfork
        self.workload = workload
        self.history_directory = history_directory
        self.environment = environment
        self._jobs: dict[str, subprocess.Popen[str]] = {}
        self._lock = threading.Lock()
        history_directory.mkdir(parents=True, exist_ok=True)
        history_directory.chmod(0o777)  # Guests of every user create files here.

    def record_event(self, kind: str, **fields: Any) -> None:
        record_event(self.history_directory / "driver.jsonl", kind, **fields)

    def run_command(
        self, *arguments: object, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> subprocess.CompletedProcess[str]:
        """Runs `flockfork arguments...`. A timeout gives the exit status -1."""
        command = [str(argument) for argument in (self.flockfork, *arguments)]
        try:
            return subprocess.run(
                command,
                env=self.environment,
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, -1, "", f"no exit in {timeout_seconds} s")

    def read_listing(self, *arguments: object) -> list[dict[str, Any]] | None:
        result = self.run_command(*arguments, "--json")
        return list(json.loads(result.stdout)) if result.returncode == 0 else None

    def run_job(self, job: str, scenario: Plan, host: str | None = None, uid: int = 0) -> None:
        """Runs the workload as a parent, until it exits or kill_jobs ends it."""
        scenario = {**scenario, "job": job, "history_path": str(self.get_job_path(job))}
        user_switch = ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]
        command = [self.flockfork, "run", *_format_host_option(host), "--"]
        command += [*(user_switch if uid else []), self.workload, json.dumps(scenario)]
        self.record_event("job_start", job=job, host=host, uid=uid)
        with subprocess.Popen(
            [os.fspath(argument) for argument in command],  # type: ignore[call-overload]
            env={**self.environment, "LD_LIBRARY_PATH": self._get_library_path()},
            cwd="/",
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=(stderr := tempfile.TemporaryFile("w+")),
            text=True,
        ) as process, stderr:
            with self._lock:
                self._jobs[job] = process
            status = process.wait()
            with self._lock:
                del self._jobs[job]
            stderr.seek(0)
            self.record_event("job_exit", job=job, status=status, stderr=stderr.read(2000))

    def kill_jobs(self) -> None:
        """Records that the jobs that still run have exceeded their time, and ends them."""
        with self._lock:
            for job, process in self._jobs.items():
                self.record_event("job_timeout", job=job)
                process.kill()

    def get_job_path(self, job: str) -> Path:
        return self.history_directory / f"{job}.jsonl"

    def observe_fork(
        self, fork_id: str, wait_seconds: float, is_audit: bool, host: str | None = None
    ) -> None:
        """Records `flockfork wait`, `inspect` and `results`. An audit runs without faults."""

        def run_and_record(name: str, *options: object, **parsers: Any) -> None:
            call_time = time.time()
            result = self.run_command(
                name,
                fork_id,
                *options,
                *_format_host_option(host),
                timeout_seconds=wait_seconds + COMMAND_TIMEOUT_SECONDS,
            )
            self.record_event(
                name,
                fork_id=fork_id,
                is_audit=is_audit,
                call_time=call_time,
                status=result.returncode,
                error=result.stderr,
                **{field: parse(result) for field, parse in parsers.items()},
            )

        run_and_record("wait", "--timeout", max(1, round(wait_seconds)))
        run_and_record("inspect", "--json", report=lambda result: json.loads(result.stdout or "{}"))
        with tempfile.TemporaryDirectory() as directory:
            run_and_record(
                "results",
                "--output-directory",
                directory,
                digests=lambda _: _read_result_digests(Path(directory)),
            )

    def audit_forks(self) -> list[str]:
        """Waits for every fork of the pool, records its final state, and returns the fork IDs."""
        deadline = time.monotonic() + LIVENESS_SECONDS
        fork_ids = [row["fork_id"] for row in self.read_listing("forks") or []]

        def audit_fork(fork_id: str) -> None:
            self.observe_fork(fork_id, max(1, deadline - time.monotonic()), is_audit=True)

        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            list(executor.map(audit_fork, fork_ids))
        return fork_ids

    def remove_forks(self, fork_ids: Sequence[str]) -> None:
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            results = executor.map(lambda fork_id: self.run_command("remove", fork_id), fork_ids)
            for result in results:
                if result.returncode != 0:
                    self.record_event("recovery_failure", command=result.args, error=result.stderr)

    def _get_library_path(self) -> str:
        inherited_path = self.environment.get("LD_LIBRARY_PATH")
        return ":".join(filter(None, [str(self.workload.parent), inherited_path]))


def _format_host_option(host: str | None) -> list[str]:
    return ["--host", host] if host else []


def _read_result_digests(directory: Path) -> dict[str, str]:
    paths = [path for path in directory.iterdir() if path.name.isdigit()]
    return {path.name: compute_digest(path.read_bytes()) for path in paths}
