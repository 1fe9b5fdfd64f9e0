"""Faults of one job's storage. A phase is a result of Request.get_phase."""

import contextlib
import ctypes
import hashlib
import itertools
import os
import re
import select
import signal
import struct
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from dataclasses import replace
from pathlib import Path

from local_pool import wait_until
from storage.fault_proxy import Request, Response, create_s3_error
from storage.storage_jobs import StorageJob

FAN_CLASS_CONTENT_CLOEXEC = 0x5
FAN_ALLOW = FAN_MARK_ADD = 0x1
FAN_OPEN_PERM = 0x10000
FANOTIFY_EVENT = struct.Struct("IBBHQii")


def intercept_requests(
    job: StorageJob, phase: str, count: float, handle: Callable[[Request], Response]
) -> threading.Event:
    """Passes the first `count` requests of `phase` to `handle`. The first sets the result."""
    indexes = itertools.count()
    is_injected = threading.Event()
    handle_others = job.proxy.handle_request

    def handle_request(request: Request) -> Response:
        if request.get_phase() != phase or next(indexes) >= count:
            return handle_others(request)
        is_injected.set()
        return handle(request)

    job.proxy.handle_request = handle_request
    return is_injected


def inject_overload(job: StorageJob, phase: str) -> threading.Event:
    # A completion can also fail in the body of a reply with status 200.
    statuses = iter([503, 503, 200 if phase == "commit" else 500])
    return intercept_requests(job, phase, 3, lambda _: create_s3_error(next(statuses), "SlowDown"))


def inject_truncated_reply(job: StorageJob, phase: str) -> threading.Event:
    def truncate_reply(request: Request) -> Response:
        response = job.proxy.forward_request(request)
        response.headers["content-length"] = str(max(1, len(response.body)))
        return replace(response, body=response.body[: len(response.body) // 2])

    return intercept_requests(job, phase, 1, truncate_reply)


def inject_stall(job: StorageJob, phase: str, seconds: float = 2) -> threading.Event:
    """From the first request of `phase` on, the server answers none for `seconds`."""
    end_times: list[float] = []
    is_injected = threading.Event()

    def delay_request(request: Request) -> Response:
        if request.get_phase() == phase:
            end_times.append(time.monotonic() + seconds)
            is_injected.set()
        time.sleep(max(0, min(end_times, default=0) - time.monotonic()))
        return job.proxy.forward_request(request)

    job.proxy.handle_request = delay_request
    return is_injected


def inject_error(job: StorageJob, phase: str, status: int, code: str) -> threading.Event:
    return intercept_requests(job, phase, float("inf"), lambda _: create_s3_error(status, code))


def lose_part(job: StorageJob, part_number: int) -> list[Request]:
    """Acknowledges the part without storing it, in each write before the first ListParts."""
    lost_requests = []

    def handle_request(request: Request) -> Response:
        if f"partNumber={part_number}&" not in request.path or job.proxy.list_hosts("list"):
            return job.proxy.forward_request(request)
        lost_requests.append(request)
        return Response(200, headers={"etag": f'"{hashlib.md5(request.body).hexdigest()}"'})

    job.proxy.handle_request = handle_request
    return lost_requests


def replace_input(job: StorageJob) -> None:
    """Gives the first input other reads of the same size, if it is not compressed."""
    name = job.input_names[0]
    content = job.read_content(name).replace(b"A", b"T")
    if name.startswith("s3:"):
        job.write_content(name, content)
    else:
        job.write_content(f"{name}.new", content)
        os.rename(f"{name}.new", name)


def inject_replacement(job: StorageJob, phase: str = "read") -> threading.Event:
    def replace_and_forward(request: Request) -> Response:
        response = job.proxy.forward_request(request)
        replace_input(job)
        return response

    return intercept_requests(job, phase, 1, replace_and_forward)


@contextlib.contextmanager
def pause_writer(job: StorageJob, max_seconds: float) -> Iterator[threading.Event]:
    """Holds the first write of a clone's host for `max_seconds`, or until the block ends."""
    is_paused, is_resumed = threading.Event(), threading.Event()
    first_request_lock, write_lock = threading.Lock(), threading.Lock()

    def hold_request(request: Request) -> Response:
        if request.host == job.proxy.requests[0].host or not first_request_lock.acquire(False):
            return job.proxy.forward_request(request)
        with write_lock:
            is_paused.set()
            is_resumed.wait(max_seconds)
            return job.proxy.forward_request(request)

    def hold_process(pid: Future[int]) -> None:
        is_paused.set()
        is_resumed.wait(max_seconds)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid.result(), signal.SIGCONT)

    with contextlib.ExitStack() as stack:
        if job.output_name.startswith("s3:"):
            intercept_requests(job, "write", float("inf"), hold_request)
        else:
            stack.enter_context(pause_file_writer(job)).add_done_callback(hold_process)
        stack.callback(write_lock.acquire)
        stack.callback(is_resumed.set)
        yield is_paused


@contextlib.contextmanager
def pause_file_writer(job: StorageJob) -> Iterator[Future[int]]:
    """Stops the first worker that opens the staging file, before its write. Yields its PID.

    The job's input must be a URL. The caller sends SIGCONT.
    """
    libc = ctypes.CDLL(None)
    group_fd = libc.fanotify_init(FAN_CLASS_CONTENT_CLOEXEC, os.O_RDONLY | os.O_CLOEXEC)
    assert group_fd >= 0, "the kernel lacks fanotify's permission events"
    writer_pid: Future[int] = Future()
    is_finished = threading.Event()

    def watch_staging_file(request: Request) -> Response:
        (path,) = job.directory.glob(".flockfork-map-*/data.*")
        mask = ctypes.c_uint64(FAN_OPEN_PERM)
        assert libc.fanotify_mark(group_fd, FAN_MARK_ADD, mask, 0, bytes(path)) == 0
        return job.proxy.forward_request(request)

    def stop_first_worker() -> None:
        is_stopped = False
        with open(group_fd, "r+b", buffering=0) as group:
            while not is_finished.is_set() and not is_stopped:
                if select.select([group], [], [], 0.05)[0]:
                    *_, fd, pid = FANOTIFY_EVENT.unpack(os.read(group_fd, FANOTIFY_EVENT.size))
                    is_stopped = _stop_if_worker(pid)
                    group.write(struct.pack("iI", fd, FAN_ALLOW))
                    os.close(fd)
        if is_stopped:
            writer_pid.set_result(pid)

    intercept_requests(job, "read", 1, watch_staging_file)
    thread = threading.Thread(target=stop_first_worker)
    thread.start()
    try:
        yield writer_pid
    finally:
        is_finished.set()
        thread.join()


def _stop_if_worker(pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if Path(f"/proc/{pid}/comm").read_text().startswith("flockfork-work"):
            os.kill(pid, signal.SIGSTOP)
            status_path = Path(f"/proc/{pid}/status")
            return bool(wait_until(lambda: re.search("State:\t[TZ]", status_path.read_text())))
    return False
