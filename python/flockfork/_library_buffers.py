"""Detects items' writes that stay in a buffer of the parent's output outside the io module.

No call flushes all such buffers, so each clone compares their state after every task. See
journal/bugs/python_map_loses_writes_in_library_buffers.md.
"""

import array
import contextlib
import ctypes
import errno
import fcntl
import io
import os
import socket
from collections.abc import Iterator
from typing import Any

from ._cpp_streams import find_stream_buffers, read_buffer_state

_C_LIBRARY = ctypes.CDLL(None)
_get_first_stream = ctypes.CFUNCTYPE(ctypes.c_void_p)(("_IO_iter_begin", _C_LIBRARY))
_get_next_stream = ctypes.CFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p)(("_IO_iter_next", _C_LIBRARY))
_StreamFunction = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
_get_stream_fd = _StreamFunction(("fileno", _C_LIBRARY))
_is_stream_writable = _StreamFunction(("__fwritable", _C_LIBRARY))
_is_stream_readable = _StreamFunction(("__freadable", _C_LIBRARY))
_count_pending_bytes = _StreamFunction(("__fpending", _C_LIBRARY))
_get_buffer_size = _StreamFunction(("__fbufsize", _C_LIBRARY))
_has_error = _StreamFunction(("ferror", _C_LIBRARY))
_purge_stream = _StreamFunction(("__fpurge", _C_LIBRARY))
_flush_stream = _StreamFunction(("fflush", _C_LIBRARY))
_MAX_WRAPPER_DEPTH = 4
_DESCRIPTOR_OWNER_TYPES = (
    io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper, socket.SocketIO
)
_ignore_errors = contextlib.suppress(Exception)


def create_write_error(name: object) -> OSError:
    message = f"a clone cannot write to the parent's file {name!r}; return the data"
    return OSError(errno.EBADF, message)


def is_file_type(candidate: type) -> bool:
    namespaces = [vars(base) for base in candidate.__mro__]
    return all(
        any(name in namespace for name in alternatives for namespace in namespaces)
        for alternatives in (("write",), ("close",), ("flush", "tell"))
    )


def _get_attributes(instance: object) -> dict[str, Any]:
    """Runs no code of a proxy."""
    with _ignore_errors:
        return dict(object.__getattribute__(instance, "__dict__"))
    return {}


def list_wrapped_descriptors(file: Any, depth: int = 0) -> Iterator[int]:
    """An unknown fileno() can have effects: that of a SpooledTemporaryFile creates a file."""
    for name, value in _get_attributes(file).items():
        if issubclass(type(value), _DESCRIPTOR_OWNER_TYPES):
            with _ignore_errors:
                yield value.fileno()
        elif type(value) is int and name.lstrip("_") == "fd":
            yield value
        elif hasattr(type(value), "write") and depth < _MAX_WRAPPER_DEPTH:
            yield from list_wrapped_descriptors(value, depth + 1)


def get_wrapper_depth(file: Any, depth: int = 0) -> int:
    """Returns the length of the longest chain of writable objects that `file` refers to."""
    values = _get_attributes(file).values() if depth < _MAX_WRAPPER_DEPTH else ()
    wrapped_files = (value for value in values if hasattr(type(value), "write"))
    return max((get_wrapper_depth(value, depth + 1) for value in wrapped_files), default=depth)


def is_output_file(file: Any) -> bool:
    """In the parent: whether `file` only writes, and to something outside the process."""
    with _ignore_errors:
        if not _get_attributes(file):  # An extension type, such as those of pysam.
            mode = os.fsdecode(file.mode)
            return mode[0] in "wxa" and "+" not in mode
        access_modes = {
            fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
            for fd in list_wrapped_descriptors(file)
            if fd > 2 and not fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND
        }
        if os.O_RDWR in access_modes:
            return not hasattr(file, "read") or not file.readable()
        return access_modes == {os.O_WRONLY}
    return False


def _read_file_state(file: Any) -> set[tuple[str, object]]:
    """Returns the positions, counters and buffer sizes of `file`, by name."""
    state: set[tuple[str, object]] = set()
    attributes = _get_attributes(file) or {"": file}
    # Only counters show what a compressor or a fixed buffer holds. Others can count anything.
    has_opaque_buffer = any(
        hasattr(type(value), "compress") or type(value) in (bytearray, memoryview, array.array)
        for value in attributes.values()
    )
    for name, value in attributes.items():
        if type(value) is int and (has_opaque_buffer or hasattr(type(file), "tell")):
            state.add((name, value))
        elif type(value) in (bytes, str, bytearray, list):
            state.add((name, len(value)))
        elif value is file or type(value) in (io.BytesIO, io.StringIO):
            with _ignore_errors:
                state.add((name, value.tell()))
    return state


def _list_c_streams() -> Iterator[tuple[int, int]]:
    """Yields the address and the descriptor of each writable FILE, except for standard streams."""
    stream = _get_first_stream()
    while stream:
        if (fd := _get_stream_fd(stream)) > 2 and _is_stream_writable(stream):
            yield stream, fd
        stream = _get_next_stream(stream)


def _is_log(fd: int) -> bool:
    with contextlib.suppress(OSError):
        return os.path.sameopenfile(fd, 2) or os.path.sameopenfile(fd, 1)
    return False


def find_cpp_buffers() -> dict[int, int]:
    streams = [stream for stream, _ in _list_c_streams() if _get_buffer_size(stream) == 0]
    return find_stream_buffers(streams)


class LibraryBuffers:
    """Created in a clone, before its first task."""

    def __init__(self, files: list[Any], cpp_buffers: dict[int, int]) -> None:
        self._cpp_buffers = cpp_buffers
        self._file_states = [(file, _read_file_state(file)) for file in files]
        self._stream_states = {}
        for stream, fd in _list_c_streams():
            if _is_log(fd) or not _is_stream_readable(stream):
                _purge_stream(stream)  # The parent writes these bytes.
            self._stream_states[stream, fd] = self._read_stream_state(stream)

    def _read_stream_state(self, stream: int) -> tuple[int, int]:
        if (address := self._cpp_buffers.get(stream)) is not None:
            return read_buffer_state(address)
        return _count_pending_bytes(stream), _has_error(stream)

    def check_unwritten(self) -> None:
        """Raises OSError if this clone has written to one of the buffers."""
        for file, state in self._file_states:
            if not state <= _read_file_state(file):
                raise create_write_error(getattr(file, "name", file))
        for stream, fd in _list_c_streams() if self._stream_states else ():
            if (expected := self._stream_states.get((stream, fd))) is None:
                continue
            if _is_log(fd):
                _flush_stream(stream)
            elif self._read_stream_state(stream) != expected:
                raise create_write_error(f"/dev/fd/{fd}")
