"""Where print(), display() and log records go in the clones of map()."""

import contextlib
import ctypes
import io
import logging
import sys
import threading
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

# The index of one of the parent's functions, and its arguments.
Call = tuple[int, tuple[Any, ...], dict[str, Any]]

_C_LIBRARY = ctypes.CDLL(None)
flush_c_stdout = partial(_C_LIBRARY.fflush, ctypes.c_void_p.in_dll(_C_LIBRARY, "stdout"))


def _write_log(fd: int, text: str) -> None:
    with open(fd, "wb", closefd=False) as log:
        log.write(text.encode(errors="backslashreplace"))


def _writes_to_log(stream: object) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return isinstance(stream, io.TextIOWrapper) and stream.fileno() in (1, 2)
    return False


class _ForwardedStream(io.TextIOBase):
    encoding = "utf-8"

    def __init__(self, fd: int, record_text: Callable[[str], None]) -> None:
        self._fd = fd
        self._record_text = record_text
        self.buffer = open(fd, "wb", buffering=0, closefd=False)

    def fileno(self) -> int:
        return self._fd

    def writable(self) -> bool:
        return True

    def write(self, text: str) -> int:
        _write_log(self._fd, text)  # The parent gets nothing from a task that crashes.
        self._record_text(str(text))
        return len(text)


class CloneOutput:
    """Output for an object that works only in the parent, such as a notebook's sys.stdout, travels
    with the values of its task. Created in the parent."""

    def __init__(self) -> None:
        self._streams = {1: sys.stdout, 2: sys.stderr}
        self._functions: dict[int, Callable[..., object]] = {
            fd: stream.write
            for fd, stream in self._streams.items()
            if stream is not None and not _writes_to_log(stream)
        }
        shell = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
        self._display_publisher = getattr(shell, "display_pub", None)
        if self._display_publisher is not None:
            self._functions[0] = self._display_publisher.publish
        self._calls: list[Call] = []
        self._last_emission = threading.local()

    def replay_calls(self, calls: Iterable[Call]) -> None:
        for index, arguments, keywords in calls:
            self._functions[index](*arguments, **keywords)

    def take_calls(self) -> list[Call]:
        calls, self._calls = self._calls, []
        return calls

    def redirect_output(self) -> None:
        """In a clone."""
        for fd, name in ((1, "stdout"), (2, "stderr")):
            if fd in self._functions:
                stream = _ForwardedStream(fd, partial(self._record_call, fd))
                setattr(sys, name, stream)
                with contextlib.suppress(AttributeError):  # Other objects refer to the old stream.
                    for method_name in ("write", "flush"):
                        setattr(self._streams[fd], method_name, getattr(stream, method_name))
        if self._display_publisher is not None:
            self._display_publisher.publish = partial(self._record_call, 0)
        for reference in list(getattr(logging, "_handlerList")):
            handler = reference()
            if handler is not None and not self._works_in_clone(handler):
                handler.emit = partial(self._emit_record, handler)
                handler.flush = lambda: None

    def _works_in_clone(self, handler: logging.Handler) -> bool:
        stream = getattr(handler, "stream", None)
        return stream is not None and stream in (sys.stderr, *self._streams.values())

    def _record_call(self, index: int, /, *arguments: Any, **keywords: Any) -> None:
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
