"""fork(), and the handle that it returns."""

import ctypes
import enum
import errno
import math
import os
import sys
import traceback
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from types import TracebackType
from typing import IO, NoReturn

from ._buffers import Buffer, borrow_buffer
from ._fork_hooks import Hook, collect_fork_hooks, run_fork_hooks
from ._import_guard import install_import_guard, record_module_names
from ._interpreter import prefetch_interpreter
from ._library import FF_FORK_ELASTIC, ForkAttributes, ForkOptions, MemberRecord
from ._library import check_range, check_result, convert_to_uint32, library, wait_interruptibly
from .errors import CloneFailedError
from .hints import release_scratch_buffers

MAX_MESSAGE_BYTES = 16 << 20
_SMALL_BUFFER_BYTES = 64 << 10

_clone_hooks: list[Callable[[int], object]] = []


class MemberState(enum.Enum):
    RUNNING = 0
    SUCCEEDED = 1
    FAILED = 2


@dataclass(frozen=True)
class Member:
    state: MemberState
    attempt: int
    host_name: str
    failure_reason: str


class Cluster:
    """One member's handle to a fork. Timeouts are in seconds, and None means no limit.

    A clone exits at the end of the `with` block, so the code after it runs in the parent only. The
    parent waits there for all clones and raises CloneFailedError if one has failed, or kills them
    if an exception is leaving the block. Results stay readable afterwards.
    """

    def __init__(self, handle: ctypes.c_void_p, member_id: int, clone_count: int) -> None:
        self.handle = handle
        self._has_joined = False
        self.member_id = member_id
        self.is_clone = member_id > 0
        self.fork_id: str = library.ff_get_fork_id(handle).decode()
        self.attempt: int = library.ff_get_attempt(handle)
        self.clone_ids = range(1, clone_count + 1)

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        error_traceback: TracebackType | None,
    ) -> None:
        if self.is_clone:
            _exit_clone(error)
        try:
            if error is None and self.handle and not self._has_joined:
                self._check_clones()
        finally:
            if self.handle and not self._has_joined:
                self.kill_clones()

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """Frees the handle. The clones continue."""
        handle, self.handle = self.handle, ctypes.c_void_p()
        library.ff_close_cluster(handle)

    def get_member(self, member_id: int) -> Member:
        record = MemberRecord()
        member_id = convert_to_uint32("member_id", member_id)
        check_result(library.ff_get_member(self.handle, member_id, record))
        return Member(
            MemberState(record.state),
            record.attempt,
            record.host_name.decode(),
            record.failure_reason.decode(errors="replace"),
        )

    def send_message(self, destination_id: int, data: Buffer) -> None:
        destination_id = convert_to_uint32("destination_id", destination_id)
        with borrow_buffer(data) as memory:
            check_result(library.ff_send_message(self.handle, destination_id, *memory))

    def receive_message(self, timeout: float | None = None) -> tuple[int, bytes]:
        """Returns the sender's ID and the message."""
        source_id = ctypes.c_uint32()
        buffer = ctypes.create_string_buffer(_SMALL_BUFFER_BYTES)

        def receive_once(timeout_ms: int) -> int:
            nonlocal buffer
            size = library.ff_receive_message(
                self.handle, source_id, buffer, len(buffer), timeout_ms
            )
            if size != -errno.EMSGSIZE:
                return int(size)
            buffer = ctypes.create_string_buffer(MAX_MESSAGE_BYTES)
            return receive_once(timeout_ms)

        size = wait_interruptibly(receive_once, timeout)
        return source_id.value, ctypes.string_at(buffer, size)

    def wait_barrier(self, timeout: float | None = None) -> None:
        """Waits until the parent and every clone have made the same number of calls."""
        wait_interruptibly(partial(library.ff_wait_barrier, self.handle), timeout)

    def commit_result(self, data: Buffer) -> None:
        """Clone only. Stores the clone's one result on two hosts."""
        with borrow_buffer(data) as memory:
            check_result(library.ff_commit_result(self.handle, *memory))

    def commit_result_file(self, file: IO[bytes]) -> None:
        """Like commit_result, with the bytes from the position of `file` to its end."""
        file.flush()
        if file.seekable():
            # A buffered reader's descriptor is ahead of its position.
            os.lseek(file.fileno(), file.tell(), os.SEEK_SET)
        check_result(library.ff_commit_result_file(self.handle, file.fileno()))

    def read_result(self, clone_id: int, offset: int = 0, size: int | None = None) -> bytes:
        """Returns up to `size` bytes of a result from `offset`, by default all that remain."""
        clone_id = convert_to_uint32("clone_id", clone_id)
        if offset < 0 or (size is not None and size < 0):
            raise ValueError(f"offset={offset} and size={size} must not be negative")
        end = sys.maxsize if size is None else offset + size
        chunks: list[bytes] = []
        while True:
            capacity = min(MAX_MESSAGE_BYTES if chunks else _SMALL_BUFFER_BYTES, end - offset)
            buffer = ctypes.create_string_buffer(capacity)
            count = library.ff_read_result(self.handle, clone_id, offset, buffer, capacity)
            chunks.append(ctypes.string_at(buffer, check_result(count)))
            offset += count
            if count < capacity or offset == end:
                return b"".join(chunks)

    def join_clones(self, timeout: float | None = None) -> int:
        """Parent only. Waits until every clone is final, and returns how many succeeded.

        The caller then handles failures: the end of the `with` block no longer raises for them.
        """
        count = wait_interruptibly(partial(library.ff_join_clones, self.handle), timeout)
        self._has_joined = True
        return count

    def kill_clones(self) -> None:
        """Parent only. Ends the clones that still run. Committed results stay."""
        check_result(library.ff_kill_clones(self.handle))
        self._has_joined = True

    def _check_clones(self) -> None:
        if self.join_clones() == len(self.clone_ids):
            return
        for clone_id in self.clone_ids:
            if (member := self.get_member(clone_id)).state is MemberState.FAILED:
                raise CloneFailedError(
                    errno.EHOSTDOWN,
                    f"clone {clone_id} failed: {member.failure_reason}; "
                    f"see `flockfork logs {self.fork_id} {clone_id}`",
                )


def fork(
    clone_count: int,
    *,
    min_clone_count: int = 0,
    max_attempts: int = 0,
    timeout: float = 5.0,
    clone_hosts: str = "",
) -> Cluster:
    """Copies this process to `clone_count` other hosts, and returns in each copy and in the parent.

    By default all clones are required, and each has three attempts. `clone_hosts` is a list such as
    "a,n[1-4]" of the only hosts to use.
    """
    options = create_fork_options(clone_count, min_clone_count, max_attempts, timeout)
    return fork_with_attributes(options, ForkAttributes(clone_hosts=clone_hosts.encode() or None))


def create_fork_options(
    clone_count: int, min_clone_count: int, max_attempts: int, timeout: float | None
) -> ForkOptions:
    check_range("timeout", timeout or 0, 2**32 // 1000)
    timeout_ms = 0 if timeout is None else math.ceil(timeout * 1000) or 1
    return ForkOptions(
        convert_to_uint32("clone_count", clone_count),
        convert_to_uint32("min_clone_count", min_clone_count),
        convert_to_uint32("max_attempts", max_attempts),
        timeout_ms,
    )


def fork_with_attributes(
    options: ForkOptions, attributes: ForkAttributes, prepare_clone: Hook = lambda: None
) -> Cluster:
    """Each clone calls `prepare_clone` before the program's hooks."""
    flush_standard_streams()  # Each clone would write the buffered text again.
    record_module_names()
    prefetch_interpreter()
    fork_hooks = collect_fork_hooks()
    handle = ctypes.c_void_p()
    result = library.ff_fork_with_attributes(options, attributes, handle)
    if result != -errno.EINVAL:
        release_scratch_buffers()
    member_id = check_result(result)
    # The list of an elastic fork would cost a read of etcd, and map() does not use it.
    is_elastic = attributes.flags & FF_FORK_ELASTIC
    clone_count = 0 if is_elastic else library.ff_get_clone_ids(handle, None, 0)
    cluster = Cluster(handle, member_id, clone_count)
    if cluster.is_clone:
        _run_clone_hooks(cluster.member_id, prepare_clone, fork_hooks)
    return cluster


def register_clone_hook(hook: Callable[[int], object]) -> None:
    """Makes each clone of every later fork call `hook(clone_id)` before fork() returns."""
    _clone_hooks.append(hook)


def _run_clone_hooks(clone_id: int, prepare_clone: Hook, fork_hooks: list[Hook]) -> None:
    try:
        install_import_guard()
        prepare_clone()
        run_fork_hooks(fork_hooks)
        for hook in _clone_hooks:
            hook(clone_id)
    except BaseException as error:  # It must not reach the parent's exception handlers.
        _exit_clone(error)


def flush_standard_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        if stream is not None and not stream.closed:
            stream.flush()


def _exit_clone(error: BaseException | None) -> NoReturn:
    """Skips the interpreter's shutdown, which would fetch every object in order to free it."""
    exit_status = 1
    try:
        code = error.code if isinstance(error, SystemExit) else error
        if code is not None and not isinstance(code, int):
            traceback.print_exception(error)
        flush_standard_streams()
        if code is None or isinstance(code, int):
            exit_status = code or 0
    finally:
        os._exit(exit_status)
