"""fork(), and the handle that it returns."""

import codecs
import contextlib
import ctypes
import enum
import errno
import io
import math
import os
import sys
import tempfile
import traceback
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from types import TracebackType
from typing import IO, Any, NoReturn

from ._buffers import Buffer, borrow_buffer
from ._fork_hooks import Hook, is_event_loop_running, reseed_generators, run_fork_hooks
from ._fork_hooks import stop_numexpr_workers
from ._interpreter import prefetch_interpreter
from ._library import FF_FORK_CANCELLABLE, FF_FORK_ELASTIC, FF_FORK_KEEP_PROCESS_ID
from ._library import CancellationCheck, ForkAttributes, ForkOptions, MemberRecord
from ._library import check_range, check_result, convert_to_uint32, library, wait_interruptibly
from ._output_files import close_output_files, flush_output_files, record_parent_files
from ._process_id_files import guard_process_id_files
from .errors import CloneFailedError, FlockforkError
from .hints import apply_scratch_marks, take_scratch_views

MAX_MESSAGE_BYTES = 16 << 20
_SMALL_BUFFER_BYTES = 64 << 10
# The program may still fail to save the results of its latest dropped clusters.
_MAX_DEFERRED_HANDLE_COUNT = 8
_deferred_handles: deque[ctypes.c_void_p] = deque()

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
        self._has_read_result = False
        # The outcomes of calls that a signal handler's exception has kept from returning.
        self._undelivered_messages: deque[tuple[int, bytes]] = deque()
        self._unreported_barriers: deque[int] = deque()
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
            exit_clone(error, completes_files=True)
        try:
            if error is None and self.handle and not self._has_joined:
                self._check_clones()
        finally:
            if self.handle and not self._has_joined:
                self.kill_clones()

    def __del__(self) -> None:
        # A closed handle means success, whereas the exit status can still tell of an exception.
        if sys.is_finalizing():
            return
        if self._has_read_result and self.handle:
            _deferred_handles.append(self.handle)
            if len(_deferred_handles) > _MAX_DEFERRED_HANDLE_COUNT:
                _close_handle(_deferred_handles.popleft())
        else:
            self.close()

    def close(self) -> None:
        """Frees the handle. The clones continue."""
        _close_handle(self.handle)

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
        if self._undelivered_messages:
            with contextlib.suppress(IndexError):  # Another thread has taken it.
                return self._undelivered_messages.popleft()
        try:
            return self._receive_into_buffer(_SMALL_BUFFER_BYTES, timeout)
        except FlockforkError as error:
            if error.errno != errno.EMSGSIZE:
                raise
        return self._receive_into_buffer(MAX_MESSAGE_BYTES, timeout)

    def _receive_into_buffer(self, capacity: int, timeout: float | None) -> tuple[int, bytes]:
        source_id = ctypes.c_uint32()
        buffer = ctypes.create_string_buffer(capacity)
        sizes: list[int] = []
        function = library.ff_poll_message if timeout is None else library.ff_receive_message
        receive = partial(function, self.handle, source_id, buffer, capacity)
        try:
            sizes += [wait_interruptibly(receive, timeout, keep_result=sizes.append)]
            return source_id.value, ctypes.string_at(buffer, sizes[0])
        except BaseException:
            for size in sizes:
                self._undelivered_messages.append((source_id.value, ctypes.string_at(buffer, size)))
            raise

    def wait_barrier(self, timeout: float | None = None) -> None:
        """Waits until the parent and every clone have made the same number of calls."""
        if self._unreported_barriers:
            self._unreported_barriers.pop()
            return
        poll = partial(library.ff_poll_barrier, self.handle)
        try:
            wait_interruptibly(poll, timeout, keep_result=self._unreported_barriers.append)
        except BaseException as error:
            # Withdraws the arrival, unless the barrier has opened meanwhile.
            if self._unreported_barriers:
                raise
            result = library.ff_wait_barrier(self.handle, 0)
            if isinstance(error, TimeoutError):
                check_result(result)  # A timeout says that the arrival is withdrawn.
            if result != 0:
                raise
            if not isinstance(error, FlockforkError):
                self._unreported_barriers.append(0)
                raise

    def commit_result(self, data: Buffer) -> None:
        """Clone only. Stores the clone's one result on two hosts, after flushing its files."""
        self._flush_files()
        with borrow_buffer(data) as memory:
            check_result(library.ff_commit_result(self.handle, *memory))

    def commit_result_file(self, file: IO[bytes]) -> None:
        """Like commit_result, with what file.read() would return. Text keeps its encoding."""
        source: Any = file
        is_text = isinstance(source.read(0), str)
        raw = getattr(file, "raw", file)
        if not is_text and type(raw) is io.FileIO and (raw is file or file.seekable()):
            file.flush()
            if file.seekable():
                # A buffered reader's descriptor is ahead of its position.
                os.lseek(file.fileno(), file.tell(), os.SEEK_SET)
            self._flush_files()
            check_result(library.ff_commit_result_file(self.handle, file.fileno()))
            return
        # The bytes of any other object, such as a decompressor or a text file, which reads ahead
        # and translates newlines, are not those of its descriptor.
        with tempfile.TemporaryFile() as copy:
            if is_text:
                texts = iter(partial(source.read, _SMALL_BUFFER_BYTES), "")
                encoding = getattr(source, "encoding", None) or "utf-8"
                errors = getattr(source, "errors", None) or "strict"
                copy.writelines(codecs.iterencode(texts, encoding, errors))
            else:  # Raises for the None of a non-blocking file.
                copy.writelines(iter(partial(source.read, _SMALL_BUFFER_BYTES), b""))
            copy.seek(0)
            self.commit_result_file(copy)

    def _flush_files(self) -> None:
        """The commit makes the clone final, so its parent can read those files at once."""
        if self.is_clone:
            flush_output_files()

    def read_result(self, clone_id: int, offset: int = 0, size: int | None = None) -> bytes:
        """Returns up to `size` bytes of a result from `offset`, by default all that remain."""
        clone_id = convert_to_uint32("clone_id", clone_id)
        if offset < 0 or (size is not None and size < 0):
            raise ValueError(f"offset={offset} and size={size} must not be negative")
        end = sys.maxsize if size is None else offset + size
        self._has_read_result = True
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
    scratch_views = take_scratch_views()
    options = create_fork_options(clone_count, min_clone_count, max_attempts, timeout)
    attributes = ForkAttributes(clone_hosts=clone_hosts.encode() or None)
    if is_event_loop_running():  # asyncio abandons its loop in a process with another ID.
        attributes.flags |= FF_FORK_KEEP_PROCESS_ID
    flush_standard_streams()  # Each clone would write the buffered text again.
    restart_workers = stop_numexpr_workers()
    try:
        cluster = fork_with_attributes(options, attributes, scratch_views, restart_workers)
    except BaseException:
        restart_workers()
        raise
    if not cluster.is_clone:
        restart_workers()
    return cluster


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
    options: ForkOptions,
    attributes: ForkAttributes,
    scratch_views: list[memoryview],
    prepare_clone: Hook,
    runs_hooks: bool = True,
) -> Cluster:
    """Each clone calls `prepare_clone`, and then with `runs_hooks` the program's hooks."""
    prefetch_interpreter()
    parent_pid = os.getpid()
    exclude_parent_files = record_parent_files()
    interrupts: list[BaseException] = []
    checks = _catch_interrupts(interrupts)
    next(checks)
    attributes.flags |= FF_FORK_CANCELLABLE
    attributes.is_cancelled = CancellationCheck(partial(next, checks, 1))
    handle = ctypes.c_void_p()
    try:
        apply_scratch_marks(scratch_views)
        result = library.ff_fork_with_attributes(options, attributes, handle)
        if interrupts:
            raise interrupts.pop()
        member_id = check_result(result)
        # The list of an elastic fork would cost a read of etcd, and map() does not use it.
        is_elastic = attributes.flags & FF_FORK_ELASTIC
        clone_count = 0 if is_elastic else library.ff_get_clone_ids(handle, None, 0)
        cluster = Cluster(handle, member_id, clone_count)
        if cluster.is_clone:
            exclude_parent_files()
            _initialize_clone(cluster, prepare_clone, runs_hooks, parent_pid)
        return cluster
    except BaseException:
        # A signal that arrives before the capture raises in the parent and in every clone.
        if handle and library.ff_get_member_id(handle) > 0:
            os._exit(1)
        if handle:
            library.ff_kill_clones(handle)
            _close_handle(handle)
        raise


def _catch_interrupts(interrupts: list[BaseException]) -> Iterator[int]:
    """Each step runs the signal handlers. A function would run them before its `try`, and ctypes
    would discard their exception."""
    try:
        while True:
            yield 0
    except GeneratorExit:
        pass
    except BaseException as interrupt:
        interrupts.append(interrupt)


def _close_handle(handle: ctypes.c_void_p) -> None:
    address, handle.value = handle.value, None
    library.ff_close_cluster(address)


def register_clone_hook(hook: Callable[[int], object]) -> None:
    """Makes each clone of every later fork call `hook(clone_id)` before fork() returns.

    Each process of a clone of map() calls it, with clone_id + 1024 * the index of that process.
    """
    if not _clone_hooks:
        # A hook without effect, which lifts the library's refusals for random generators.
        check_result(library.ff_register_clone_hook(ctypes.CDLL(None).getpid, None))
    _clone_hooks.append(hook)


def run_clone_hooks(clone_id: int) -> None:
    for hook in _clone_hooks:
        hook(clone_id)


def _initialize_clone(
    cluster: Cluster, prepare_clone: Hook, runs_hooks: bool, parent_pid: int
) -> None:
    try:
        prepare_clone()
        if not runs_hooks:
            return
        if os.getpid() == parent_pid:
            reseed_generators()
            guard_process_id_files(cluster.fork_id, cluster.member_id)
        else:
            run_fork_hooks()
        run_clone_hooks(cluster.member_id)
    except BaseException as error:  # It must not reach the parent's exception handlers.
        exit_clone(error, completes_files=False)


def flush_standard_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        if hasattr(stream, "flush") and not getattr(stream, "closed", False):
            stream.flush()


def exit_clone(error: BaseException | None, completes_files: bool) -> NoReturn:
    """Skips the interpreter's shutdown, which would fetch every object in order to free it."""
    exit_status = 1
    try:
        code = error.code if isinstance(error, SystemExit) else error
        if code is not None and not isinstance(code, int):
            traceback.print_exception(error)
        flush_standard_streams()
        if code is None or isinstance(code, int):
            if completes_files:
                close_output_files()
            exit_status = code or 0
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(exit_status)
