"""MinIO and a fault proxy inside the pool that setup.sh has started, for a script's program."""

import contextlib
import itertools
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NoReturn

from local_pool import Argument, LocalPool, wait_until
from storage.fault_proxy import Request, run_fault_proxy
from storage.gluster_volume import run_gluster_volume
from storage.s3_server import ACCESS_KEY_ID, MINIO_PORT, SECRET_ACCESS_KEY, S3Server
from storage.s3_server import find_minio, format_s3_variables
from storage.storage_network import StorageNetwork

IS_CONTROL = os.environ.get("CONTROL") == "1"
COPY_COMMAND = ["--", "sed", "-n", "p", "{}"]
DEFECT_EXIT_STATUS = 10  # An uncaught exception gives 1.

pool = LocalPool(Path(os.environ["FLOCKFORK_POOL"]), Path(os.environ["PREFIX"]) / "bin/flockfork")
network = StorageNetwork(pool)
_resources = contextlib.ExitStack()
_commands = contextlib.ExitStack()  # A waiting `map` would outlive the pool.
_commands.enter_context(pool.scope_commands())
_start_time = time.monotonic()


def log(*words: object) -> None:
    print(f"[{time.monotonic() - _start_time:5.1f}]", *words, flush=True)


def _exit_case(status: int) -> NoReturn:
    _commands.close()
    os._exit(status)


def finish_case(is_correct: bool) -> NoReturn:
    log("correct" if is_correct else "DEFECT")
    _exit_case(0 if is_correct else DEFECT_EXIT_STATUS)


def require(condition: object, message: str) -> None:
    if not condition:
        log("set-up error:", message)
        _exit_case(2)


def _exit_on_exception(*arguments: Any) -> None:
    sys.__excepthook__(*arguments)
    _exit_case(2)


sys.excepthook = _exit_on_exception


def start_minio(**variables: str) -> S3Server:
    """Starts or restarts MinIO on the directory `minio`. It ends with the pool."""
    variables |= {
        "GOMAXPROCS": "2",
        "HOME": os.getcwd(),
        "MINIO_BROWSER": "off",
        "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
        "MINIO_ROOT_USER": ACCESS_KEY_ID,
    }
    process = network.start_server(
        find_minio(), "server", "--quiet", f"--address={network.address}:{MINIO_PORT}",
        os.path.abspath("minio"), env=pool.environment | variables, stderr=subprocess.DEVNULL,
    )
    server = S3Server(network, process.pid)
    setattr(server, "process", process)
    wait_until(server.is_ready)
    return server


def start_proxy(**options: Any) -> Any:
    return _resources.enter_context(run_fault_proxy(network, **options))


def start_volume(hosts: list[str]) -> Any:
    """Returns a GlusterFS volume, whose processes end with the pool. It needs --host-directory."""
    return _resources.enter_context(run_gluster_volume(network, hosts))


def hold_requests(
    proxy: Any, phase: str, count: float = float("inf")
) -> tuple[threading.Event, threading.Event]:
    """Holds the first `count` requests of `phase`. Returns the events is_held and is_released."""
    indexes, is_held, is_released = itertools.count(), threading.Event(), threading.Event()
    handle_other_request = proxy.handle_request

    def handle_request(request: Request) -> Any:
        if request.get_phase() != phase or next(indexes) >= count:
            return handle_other_request(request)
        is_held.set()
        is_released.wait()
        return proxy.forward_request(request)

    proxy.handle_request = handle_request
    return is_held, is_released


def generate_fasta(record_count: int, seed: int = 1) -> bytes:
    """Each record has about 1 KB."""
    generator, letters = random.Random(seed), b"ACDEFGHIKLMNPQRT" * 16
    return b"".join(
        b">s%d_%d\n%s\n" % (seed, index, generator.randbytes(1000).translate(letters))
        for index in range(record_count)
    )


def start_map(
    endpoint_url: str,
    *arguments: Argument,
    variables: Mapping[str, str] | None = None,
    host: str | None = None,
    volume: Any = None,
) -> subprocess.Popen[str]:
    """The faults of `host` also reach the command. With `volume`, it has the mounts of host0."""
    arguments = ("map", "--fork-timeout-ms=60000", *arguments)
    environment = pool.environment | format_s3_variables(endpoint_url) | dict(variables or {})
    if volume is None:
        prefix: list[Argument] = ["local", "exec", host, "--", pool.flockfork_path] if host else []
        return pool.start_command(*prefix, *arguments, env=environment)
    command = [*volume.format_prefix("host0"), pool.flockfork_path, *arguments]
    return subprocess.Popen(
        command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )


def wait_for_exit(
    process: subprocess.Popen[str], timeout_seconds: float = 100
) -> tuple[int, str, str]:
    """Returns the exit status, the standard output and the standard error."""
    output, error = process.communicate(timeout=timeout_seconds)
    log(f"exit status {process.returncode}: {error.strip()[-700:]}")
    return process.returncode, output, error


def submit_job(endpoint_url: str, *arguments: Argument, **options: Any) -> str:
    process = start_map(endpoint_url, "--detach", *arguments, **options)
    output, error = process.communicate(timeout=100)
    require(process.returncode == 0, error)
    return output.strip()


def wait_for_job(job_id: str, timeout_seconds: int = 100) -> Any:
    """Returns the job's record."""
    command: tuple[Argument, ...] = ("wait", job_id, "--timeout", timeout_seconds)
    pool.run_command(*command, check=False, timeout_seconds=timeout_seconds + 10)
    record = pool.read_json("inspect", job_id)
    log(f"job {job_id}: {record['state']}: {record['failure_reason']}")
    return record


def occupy_clone_hosts() -> tuple[subprocess.Popen[str], list[str]]:
    """Starts a job that holds all cores of host1 until its standard input is closed. Returns it,
    and the options of a job that must wait for it."""
    core_count = pool.read_json("hosts")[0]["core_count"]
    demand = ["--clones=1", "--clone-hosts=host1", f"--cores={core_count}"]
    process = pool.start_command(
        "map", "--fork-timeout-ms=60000", *demand, "--input=-", "--output=/dev/null", *COPY_COMMAND
    )
    print(generate_fasta(2000).decode(), end="", file=process.stdin, flush=True)
    wait_until(lambda: bool(pool.read_json("jobs", "--state=running")))
    return process, demand
