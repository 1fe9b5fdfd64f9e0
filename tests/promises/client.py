"""Runs parents and commands as a user would, and records what they return."""

import contextlib
import functools
import json
import os
import re
import shutil
import socket
import subprocess
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path
from typing import IO, Any

from promises.history import record_event
from promises.map_scenarios import MapScenario
from promises.marked_scenarios import find_summary_errors, prepare_marked_job
from promises.requests import Request
from promises.scenarios import Plan

COMMAND_TIMEOUT_SECONDS = 30.0
# The time that a pool without faults gets to finish its forks. It exceeds the default timeout
# after which a clone without a page source fails.
LIVENESS_SECONDS = 100.0
AUDIT_THREAD_COUNT = 8
PAGING_COUNTER_PATTERN = re.compile(
    r"\nflockfork_paging_((?:inherited|recycled|evicted)_pages|cache_hits|collapsed_blocks)"
    r"_total (\S+)"
)
PREVIOUS_MAP_OUTPUT = b"previous output\n"


def compute_digest(data: bytes) -> str:
    return f"{len(data)}:{zlib.crc32(data)}"


def format_user_switch(uid: int) -> list[str]:
    """Returns the command prefix that runs a program as `uid`."""
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"] if uid else []


def stage_workload(workload: Path, library_directory: Path, directory: Path) -> Path:
    """Copies `workload` and libflockfork to `directory`, where every user can execute them."""
    for library in library_directory.glob("libflockfork.so*"):
        shutil.copy(library, directory)
    directory.chmod(0o755)
    return Path(shutil.copy(workload, directory))


def stage_installation(prefix: Path, directory: Path) -> Path:
    """Copies what `flockfork map` needs from `prefix` to `directory`, and returns the command."""
    shutil.copytree(prefix / "lib", directory / "lib", symlinks=True)
    (directory / "bin").mkdir()
    shutil.copy(prefix / "bin/flockfork-encode", directory / "bin")
    return Path(shutil.copy(prefix / "bin/flockfork", directory / "bin"))


class Client:
    """Uses the local pool in environment["FLOCKFORK_POOL"], or else this machine's daemon."""

    def __init__(
        self, flockfork: Path, workload: Path, history_directory: Path, environment: dict[str, str]
    ) -> None:
        self.flockfork = flockfork
        self.workload = workload
        self.history_directory = history_directory
        self.environment = environment
        self.maintained_hosts: set[str] = set()  # Those for whose drain an operator waits.
        self._jobs: dict[str, subprocess.Popen[bytes]] = {}
        self._lock = threading.Lock()
        history_directory.mkdir(parents=True, exist_ok=True)
        history_directory.chmod(0o777)  # Guests of every user create files here.

    def record_event(self, kind: str, **fields: Any) -> None:
        record_event(self.history_directory / "driver.jsonl", kind, **fields)

    def record_request(
        self, job: str, interface: str, request: Request, parent_name: str = ""
    ) -> None:
        fields = {"job": job, "interface": interface, "parent_name": parent_name}
        self.record_event("request", **fields, **asdict(request))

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

    def record_paging_counters(self, hosts: Sequence[str]) -> None:
        """Records which paths the daemons of a local pool have used since they started."""
        for host in hosts:
            metrics = self.run_command("metrics", "--host", host).stdout
            matches = PAGING_COUNTER_PATTERN.findall(metrics)
            counters = {name: int(float(value)) for name, value in matches}
            self.record_event("paging_counters", host=host, counters=counters)

    def run_job(self, job: str, scenario: Plan, host: str | None = None, uid: int = 0) -> None:
        """Runs the workload as a parent, until it exits or kill_jobs ends it."""
        scenario = {**scenario, "job": job, "history_path": str(self.get_job_path(job))}
        program = [*format_user_switch(uid), str(self.workload), json.dumps(scenario)]
        self._run_parent(job, "run", host, "--", *program)

    def run_map_job(self, job: str, scenario: MapScenario, host: str | None) -> None:
        """Runs `flockfork map` into a pipe or onto an existing file, and records the output."""
        with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as pipe_stack:
            output_path = Path(directory, job + scenario.get_suffix())  # The label.
            output_path.write_bytes(PREVIOUS_MAP_OUTPUT)
            for owned_path in (output_path.parent, output_path):
                os.chown(owned_path, scenario.uid, scenario.uid)
            pipe = pipe_stack.enter_context(_open_pipe(output_path)) if scenario.is_piped else None
            options = [*scenario.options, f"--output={'-' if pipe else output_path}"]
            if scenario.marks_duplicates:
                options += prepare_marked_job(scenario, output_path)
            for index, lanes in enumerate(scenario.inputs):
                paths = [f"{directory}/input{index}-{number}" for number in range(len(lanes))]
                for path, data in zip(paths, lanes, strict=True):
                    Path(path).write_bytes(data)
                options.append(f"--input={','.join(paths)}")
            call_time = time.time()
            arguments = [*options, "--", *scenario.command] if scenario.command else options
            status = self._run_parent(job, "map", host, *arguments, pipe=pipe, uid=scenario.uid)
            pipe_stack.close()
            output = output_path.read_bytes() if output_path.exists() else b""
            if scenario.is_bam and output != PREVIOUS_MAP_OUTPUT:
                command = ["samtools", "view", "--input-fmt-option=decode_md=0", str(output_path)]
                view = subprocess.run(command, capture_output=True)
                output = view.stdout + view.stderr
            if scenario.marks_duplicates and status == 0:
                output += "".join(find_summary_errors(output_path)).encode()
        fields = {"job": job, "call_time": call_time, "status": status}
        self.record_output(output, scenario.expected_output, scenario.is_piped, **fields)

    def run_map_command(
        self, job: str, host: str | None, arguments: Sequence[str], variables: dict[str, str]
    ) -> int:
        """Returns the exit status of `flockfork map arguments...`."""
        return self._run_parent(job, "map", host, *arguments, variables=variables)

    def run_program_job(
        self, job: str, command: Sequence[str], expected_output: bytes, host: str | None, uid: int
    ) -> None:
        """Runs `command` as a parent, and records its standard output."""
        with tempfile.TemporaryFile() as output:
            call_time = time.time()
            status = self._run_parent(job, "run", host, "--", *command, pipe=output, uid=uid)
            output.seek(0)
            fields = {"job": job, "call_time": call_time, "status": status}
            self.record_output(output.read(), expected_output, is_piped=True, **fields)

    def record_output(
        self, output: bytes, expected_output: bytes, is_piped: bool, **fields: object
    ) -> None:
        self.record_event(
            "map",
            **fields,
            is_piped=is_piped,
            digest=compute_digest(output),
            expected_digest=compute_digest(expected_output),
            # What a failed job may leave instead.
            failure_digest=compute_digest(
                expected_output[: len(output)] if is_piped else PREVIOUS_MAP_OUTPUT
            ),
        )

    @contextlib.contextmanager
    def serve_parent(
        self, name: str, command: Sequence[str], host: str | None, uid: int = 0
    ) -> Iterator[Callable[[], bool]]:
        """Runs `flockfork serve` during the block. Yields a test of whether it still runs."""
        read_fd, write_fd = os.pipe()

        def run_serve() -> None:
            with open(write_fd, "wb") as pipe:
                self._run_parent(name, "serve", host, name, "--", *command, pipe=pipe, uid=uid)

        with open(read_fd, "rb") as output, ThreadPoolExecutor(1) as executor:
            future = executor.submit(run_serve)
            try:
                is_ready = output.readline() == b"ready\n"
                yield lambda: is_ready and not future.done()
            finally:
                with self._lock:
                    if name in self._jobs:
                        self._jobs[name].terminate()
            future.result()

    def detach_parent(self, name: str, command: Sequence[str], host: str | None, uid: int) -> bool:
        """The command is not recorded under `name`, so faults of its host excuse no later job."""
        arguments = (name, "--detach", "--", *command)
        status = self._run_parent(f"{name}-serve", "serve", host, *arguments, uid=uid)
        self.record_event("detach", name=name, status=status)
        return status == 0

    def _run_parent(
        self,
        job: str,
        name: str,
        host: str | None,
        *arguments: str,
        pipe: IO[bytes] | None = None,
        uid: int = 0,
        variables: dict[str, str] | None = None,
    ) -> int:
        environment = self.environment | (variables or {})
        command = [*format_user_switch(uid), str(self.flockfork), name, *arguments]
        if host:
            # As on a separate machine, faults reach the command, and it has only its host's daemon.
            socket_path = Path(self.environment["FLOCKFORK_POOL"], host, "guest.sock")
            command = ["env", "--unset=FLOCKFORK_POOL", f"FLOCKFORK_SOCKET={socket_path}", *command]
            command = [str(self.flockfork), "local", "exec", host, "--", *command]
        self.record_event("job_start", job=job, host=host or socket.gethostname())
        # A pipe would stay open in a leaked snapshot process, and hide the parent's exit.
        with tempfile.TemporaryFile() as stderr:
            with self._lock:
                process = self._jobs[job] = subprocess.Popen(
                    command,
                    env={**environment, "LD_LIBRARY_PATH": str(self.workload.parent)},
                    cwd="/",
                    stdin=subprocess.DEVNULL,
                    stdout=pipe or subprocess.DEVNULL,
                    stderr=stderr,
                )
            status = process.wait()
            with self._lock:
                del self._jobs[job]
            stderr.seek(0)
            error = stderr.read().decode(errors="replace")
        self.record_event("job_exit", job=job, status=status, error=error)
        return status

    def kill_jobs(self) -> None:
        """Records that the jobs that still run have exceeded their time, and ends them."""
        with self._lock:
            for job, process in self._jobs.items():
                self.record_event("job_timeout", job=job)
                process.kill()

    def get_job_path(self, job: str) -> Path:
        return self.history_directory / f"{job}.jsonl"

    def _run_fork_command(
        self, name: str, fork_id: str, is_audit: bool, *options: object, wait_seconds: float = 0
    ) -> tuple[str, dict[str, Any]]:
        """Returns the command's output, and the fields of its event."""
        fields = {"fork_id": fork_id, "is_audit": is_audit, "call_time": time.time()}
        timeout_seconds = wait_seconds + COMMAND_TIMEOUT_SECONDS
        result = self.run_command(name, fork_id, *options, timeout_seconds=timeout_seconds)
        return result.stdout, fields | {"status": result.returncode, "error": result.stderr}

    def inspect_fork(self, fork_id: str, is_audit: bool = False) -> None:
        report, fields = self._run_fork_command("inspect", fork_id, is_audit, "--json")
        self.record_event("inspect", report=json.loads(report or "{}"), **fields)

    def list_unfinished_forks(self) -> list[dict[str, Any]]:
        rows = self.read_listing("forks") or []
        return [row for row in rows if row["state"] in ("queued", "running")]

    def observe_fork(self, fork_id: str, wait_seconds: float, is_audit: bool) -> None:
        """Records `flockfork wait`, `inspect` and `results`. An audit runs without faults."""
        run_command = functools.partial(self._run_fork_command, wait_seconds=wait_seconds)
        _, fields = run_command("wait", fork_id, is_audit, "--timeout", round(wait_seconds))
        self.record_event("wait", **fields)
        self.inspect_fork(fork_id, is_audit)
        with tempfile.TemporaryDirectory() as directory:
            _, fields = run_command("results", fork_id, is_audit, "--output-directory", directory)
            self.record_event("results", digests=_read_result_digests(Path(directory)), **fields)

    def audit_forks(self) -> list[str]:
        """Waits for every fork of the pool, records its final state, and returns the fork IDs."""
        deadline = time.monotonic() + LIVENESS_SECONDS
        fork_ids: list[str] = []

        def audit_fork(fork_id: str) -> None:
            self.observe_fork(fork_id, max(1, deadline - time.monotonic()), is_audit=True)

        # A clone that outlives its parent can still fork, so the listing may grow meanwhile.
        while new_ids := {row["fork_id"] for row in self.read_listing("forks") or []} - {*fork_ids}:
            with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
                list(executor.map(audit_fork, new_ids))
            fork_ids += new_ids
        return fork_ids

    def remove_forks(self, fork_ids: Sequence[str]) -> None:
        with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
            results = executor.map(lambda fork_id: self.run_command("remove", fork_id), fork_ids)
            for result in results:
                if result.returncode != 0:
                    self.record_event("recovery_failure", command=result.args, error=result.stderr)


@contextlib.contextmanager
def _open_pipe(path: Path) -> Iterator[IO[bytes] | None]:
    """Yields a pipe whose contents are in `path` after the block."""
    with path.open("wb") as file:
        with subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=file) as reader:
            yield reader.stdin


def _read_result_digests(directory: Path) -> dict[str, str]:
    paths = [path for path in directory.iterdir() if path.name.isdigit()]
    return {path.name: compute_digest(path.read_bytes()) for path in paths}
