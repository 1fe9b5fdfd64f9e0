"""Where print(), display() and log records go in the clones of map()."""

import contextlib
import ctypes
import io
import logging
import sys
import threading
from collections.abc import Callable, Iterable
from functools import partial
from types import FunctionType
from typing import Any

# The index of one of the parent's functions, and its arguments.
Call = tuple[int, tuple[Any, ...], dict[str, Any]]
_WARNING_INDEX = 3

_C_LIBRARY = ctypes.CDLL(None)
flush_c_stdout = partial(_C_LIBRARY.fflush, ctypes.c_void_p.in_dll(_C_LIBRARY, "stdout"))


def _write_log(fd: int, data: str | bytes) -> None:
    with open(fd, "wb", closefd=False) as log:
        log.write(data.encode(errors="backslashreplace") if isinstance(data, str) else data)


def _find_descriptor(stream: Any) -> int | None:
    with contextlib.suppress(Exception):  # The stream can be any object.
        return fd if isinstance(fd := stream.fileno(), int) and fd >= 0 else None
    return None


def _writes_to_log(stream: object) -> bool:
    return isinstance(stream, io.TextIOWrapper) and _find_descriptor(stream) in (1, 2)


def _is_redirected_to_file(stream: object) -> bool:
    """A notebook's stream names a copy of the kernel's own descriptor."""
    is_notebook = type(stream).__module__.startswith("ipykernel.")
    return not is_notebook and _find_descriptor(stream) not in (None, 1, 2)


def _write_stream(stream: Any, data: str | bytes) -> None:
    if isinstance(data, str):
        stream.write(data)
    else:
        stream.flush()
        stream.buffer.write(data)


def _replace_method(instance: object, name: str, replacement: Callable[..., object]) -> None:
    """Unless the method is built in, this also affects bound methods that the parent has stored."""
    with contextlib.suppress(AttributeError):
        setattr(instance, name, replacement)
    function = getattr(type(instance), name, None)
    if not isinstance(function, FunctionType):
        return
    code = function.__code__
    original = FunctionType(
        code, function.__globals__, name, function.__defaults__, function.__closure__
    )
    original.__kwdefaults__ = function.__kwdefaults__

    def dispatch_call(self: object, *arguments: Any, _targets: Any, **keywords: Any) -> Any:
        if self is _targets[0]:
            return _targets[1](*arguments, **keywords)
        return _targets[2](self, *arguments, **keywords)

    function.__code__ = dispatch_call.__code__.replace(co_freevars=code.co_freevars)
    function.__defaults__ = None
    function.__kwdefaults__ = {"_targets": (instance, replacement, original)}


class _ForwardedFile(io.IOBase):
    replaces_file = False

    def __init__(self, fd: int, record_data: Callable[[str | bytes], None]) -> None:
        self._fd = fd
        self._record_data = record_data

    def fileno(self) -> int:
        if self.replaces_file:
            raise io.UnsupportedOperation(
                "a clone cannot write to the descriptor of the parent's redirected sys.stdout or "
                "sys.stderr; capture the output, and print it"
            )
        return self._fd

    def writable(self) -> bool:
        return True

    def forward_data(self, data: str | bytes) -> int:
        _write_log(self._fd, data)  # The parent gets nothing from a task that crashes.
        self._record_data(data)
        return len(data)


class _ForwardedBuffer(_ForwardedFile, io.BufferedIOBase):
    def write(self, data: Any) -> int:
        return self.forward_data(bytes(memoryview(data)))


class _ForwardedStream(_ForwardedFile, io.TextIOBase):
    encoding = "utf-8"
    buffer: _ForwardedBuffer
    name: object

    def write(self, text: str) -> int:
        return self.forward_data(str.__str__(text))


class CloneOutput:
    """Output for an object that works only in the parent, such as a notebook's sys.stdout, travels
    with the values of its task. Created in the parent."""

    def __init__(self) -> None:
        self._streams = {1: sys.stdout, 2: sys.stderr}
        self._functions: dict[int, Callable[..., object]] = {
            fd: partial(_write_stream, stream)
            for fd, stream in self._streams.items()
            if stream is not None and not _writes_to_log(stream)
        }
        shell = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
        self._display_publisher = getattr(shell, "display_pub", None)
        self._kernel = getattr(shell, "kernel", None)
        if self._display_publisher is not None:
            self._functions[0] = self._display_publisher.publish
        self._functions[_WARNING_INDEX] = logging.getLogger("flockfork").warning
        self._calls: list[Call] = []
        # The replaced streams that are in memory, with their indexes and initial positions.
        self._memory_files: list[tuple[int, io.StringIO | io.BytesIO, int]] = []
        self._last_emission = threading.local()

    def replay_calls(self, calls: Iterable[Call]) -> None:
        for index, arguments, keywords in calls:
            self._functions[index](*arguments, **keywords)

    def log_warning(self, text: str) -> None:
        """In a clone. The parent logs it."""
        self._record_call(_WARNING_INDEX, "flockfork: %s", text)

    def take_calls(self) -> list[Call]:
        self._drain_memory_files()
        calls, self._calls = self._calls, []
        return calls

    def redirect_output(self) -> None:
        """In a clone."""
        for fd, name in ((1, "stdout"), (2, "stderr")):
            if fd in self._functions:
                setattr(sys, name, self._forward_stream(fd))
        if self._display_publisher is not None:
            self._display_publisher.publish = partial(self._record_call, 0)
        if self._kernel is not None:  # input() would wait for the parent's front end.
            self._kernel._allow_stdin = False
        for reference in list(getattr(logging, "_handlerList")):
            handler = reference()
            if handler is not None and not self._works_in_clone(handler):
                handler.emit = partial(self._emit_record, handler)
                handler.flush = lambda: None

    def _forward_stream(self, fd: int) -> _ForwardedStream:
        """Other objects refer to the old stream, or to its bound methods as a csv.writer does."""
        old_stream: Any = self._streams[fd]
        stream = _ForwardedStream(fd, partial(self._record_call, fd))
        with contextlib.suppress(AttributeError, ValueError):
            stream.name = old_stream.name
        layers: list[tuple[Any, _ForwardedFile]] = [(old_stream, stream)]
        if isinstance(old_stream, io.TextIOWrapper):
            with contextlib.suppress(ValueError):  # It is closed.
                old_stream.reconfigure(write_through=True)
        if isinstance(old_buffer := getattr(old_stream, "buffer", None), io.IOBase):
            stream.buffer = _ForwardedBuffer(fd, partial(self._record_call, fd))
            if isinstance(old_stream, io.TextIOWrapper):
                layers.append((old_buffer, stream.buffer))
        for old_file, new_file in layers:
            new_file.replaces_file = _is_redirected_to_file(old_stream)
            if isinstance(old_file, (io.StringIO, io.BytesIO)) and not old_file.closed:
                self._memory_files.append((fd, old_file, old_file.tell()))
            for method_name in ("write", "flush"):
                _replace_method(old_file, method_name, getattr(new_file, method_name))
        return stream

    def _drain_memory_files(self) -> None:
        for index, file, position in self._memory_files:
            if not file.closed and (size := file.tell() - position) > 0:
                file.seek(position)
                self._calls.append((index, (file.read(size),), {}))
                file.seek(position)

    def _works_in_clone(self, handler: logging.Handler) -> bool:
        stream = getattr(handler, "stream", None)
        return stream is not None and stream in (sys.stderr, *self._streams.values())

    def _record_call(self, index: int, /, *arguments: Any, **keywords: Any) -> None:
        self._drain_memory_files()
        self._calls.append((index, arguments, keywords))

    def _emit_record(self, handler: logging.Handler, record: logging.LogRecord) -> None:
        """Writes `record` once, however many handlers it has."""
        if getattr(self._last_emission, "record", None) is record:
            return
        self._last_emission.record = record
        try:
            _write_log(2, handler.format(record) + "\n")
        except Exception:
            handler.handleError(record)
