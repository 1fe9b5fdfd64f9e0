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
import sys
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
_SQLITE_TXN_WRITE = 2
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


def _list_wrapped_descriptors(file: Any, depth: int = 0) -> Iterator[int]:
    """An unknown fileno() can have effects: that of a SpooledTemporaryFile creates a file."""
    for name, value in _get_attributes(file).items():
        if issubclass(type(value), _DESCRIPTOR_OWNER_TYPES):
            with _ignore_errors:
                yield value.fileno()
        elif type(value) is int and name.lstrip("_") == "fd":
            yield value
        elif hasattr(type(value), "write") and depth < _MAX_WRAPPER_DEPTH:
            yield from _list_wrapped_descriptors(value, depth + 1)


def is_output_file(file: Any) -> bool:
    """In the parent: whether `file` only writes, and to something outside the process."""
    with _ignore_errors:
        if not _get_attributes(file):  # An extension type, such as those of pysam.
            mode = os.fsdecode(file.mode)
            return mode[0] in "wxa" and "+" not in mode
        access_modes = {
            fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE
            for fd in _list_wrapped_descriptors(file)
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


def _get_sqlite_handle(connection: Any) -> tuple[ctypes.CDLL, ctypes.c_void_p]:
    sqlite = ctypes.CDLL(getattr(sys.modules["_sqlite3"], "__file__", None))
    return sqlite, ctypes.c_void_p.from_address(id(connection) + object.__basicsize__)


def _has_write_transaction(connection: Any, schema: bytes) -> bool:
    with _ignore_errors:  # The function needs SQLite 3.34.
        sqlite, handle = _get_sqlite_handle(connection)
        return bool(sqlite.sqlite3_txn_state(handle, schema) == _SQLITE_TXN_WRITE)
    return bool(connection.in_transaction)


def _list_written_databases(connection: Any) -> Iterator[tuple[str, str]]:
    """Yields names and paths. Temporary tables and databases in memory belong to the clone."""
    cursor = connection.cursor()
    cursor.row_factory = None
    for _, name, path in cursor.execute("PRAGMA database_list").fetchall():
        schema = os.fsencode(name)
        if path and schema != b"temp" and _has_write_transaction(connection, schema):
            yield os.fsdecode(name), path


def _is_locked_by_absent_thread(connection: Any) -> bool:
    sqlite, handle = _get_sqlite_handle(connection)
    sqlite.sqlite3_db_mutex.restype = ctypes.c_void_p
    mutex = ctypes.c_void_p(sqlite.sqlite3_db_mutex(handle))
    if sqlite.sqlite3_mutex_try(mutex) != 0:
        return True
    sqlite.sqlite3_mutex_leave(mutex)
    return False


class _SqliteUnixFile(ctypes.Structure):
    """The first members of unixFile in SQLite's os_unix.c."""

    _fields_ = [
        ("methods", ctypes.c_void_p),
        ("vfs", ctypes.c_void_p),
        ("inode", ctypes.c_void_p),
        ("fd", ctypes.c_int),
        ("lock_level", ctypes.c_ubyte),
        ("flags", ctypes.c_ushort),
        ("last_errno", ctypes.c_int),
        ("lock_path", ctypes.c_void_p),
    ]


def find_dotfile_vfs(connections: list[Any]) -> int | None:
    """In the parent, because the search takes a mutex that an absent thread could hold."""
    with _ignore_errors:
        sqlite, _ = _get_sqlite_handle(connections[0])
        sqlite.sqlite3_vfs_find.restype = ctypes.c_void_p
        return int(sqlite.sqlite3_vfs_find(b"unix-dotfile"))
    return None


def _list_schema_names(connection: Any) -> Iterator[bytes]:
    """Executes no statement, which would call the program's callbacks."""
    yield b"main"
    sqlite, handle = _get_sqlite_handle(connection)
    if hasattr(sqlite, "sqlite3_db_name"):  # Since SQLite 3.39.
        sqlite.sqlite3_db_name.restype = ctypes.c_char_p
        index = 1
        while (name := sqlite.sqlite3_db_name(handle, index)) is not None:
            yield name
            index += 1


def _protect_dotfile_locks(connection: Any, dotfile_vfs: int | None) -> None:
    """The lock of this VFS is a directory, which an unlock in a clone would remove."""
    sqlite, handle = _get_sqlite_handle(connection)
    if dotfile_vfs is None or not handle or _is_locked_by_absent_thread(connection):
        return
    sqlite.sqlite3_db_filename.restype = ctypes.c_void_p
    sqlite.sqlite3_database_file_object.restype = ctypes.POINTER(_SqliteUnixFile)
    for schema in _list_schema_names(connection):
        filename = sqlite.sqlite3_db_filename(handle, schema)
        if not filename or not (path := ctypes.string_at(filename)):
            continue
        file = sqlite.sqlite3_database_file_object(ctypes.c_void_p(filename)).contents
        is_locked = file.methods and file.vfs == dotfile_vfs and file.lock_level != 0
        if is_locked and ctypes.string_at(file.lock_path) == path + b".lock":
            ctypes.memset(file.lock_path, 0, 1)  # SQLite ignores the ENOENT of the empty path.


def _protect_transaction(connection: Any, protected: list[tuple[Any, str]]) -> None:
    """Any end of the parent's transaction in a clone would delete the parent's journal."""
    if not connection.in_transaction or _is_locked_by_absent_thread(connection):
        return
    sqlite, handle = _get_sqlite_handle(connection)
    for name, path in list(_list_written_databases(connection)):
        protected.append((connection, path))
        # A read would write dirty pages. 0 has no effect within a transaction.
        schema = name.replace('"', '""')
        connection.execute(f'PRAGMA "{schema}".cache_spill={(1 << 31) - 1}')
        connection.execute("PRAGMA query_only=1")
        sqlite.sqlite3_db_filename.restype = ctypes.c_void_p
        filename = ctypes.c_void_p(sqlite.sqlite3_db_filename(handle, os.fsencode(name)))
        for get_path in (sqlite.sqlite3_filename_journal, sqlite.sqlite3_filename_wal):
            get_path.restype = ctypes.c_void_p
            if address := get_path(filename):
                # The pager's own string. With a final slash, it names no file.
                ctypes.memset(address + len(ctypes.string_at(address)) - 1, ord("/"), 1)


class LibraryBuffers:
    """Created in a clone, before its first task."""

    def __init__(
        self,
        files: list[Any],
        connections: list[Any],
        cpp_buffers: dict[int, int],
        dotfile_vfs: int | None,
    ) -> None:
        self._cpp_buffers = cpp_buffers
        self._file_states = [(file, _read_file_state(file)) for file in files]
        self._change_counts = []
        self._transactions: list[tuple[Any, str]] = []
        for connection in connections:
            with _ignore_errors:
                _protect_dotfile_locks(connection, dotfile_vfs)
            with _ignore_errors:  # It is closed.
                self._change_counts.append((connection, connection.total_changes))
                _protect_transaction(connection, self._transactions)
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
        for connection, change_count in self._change_counts:
            path = ""
            with _ignore_errors:
                # Only an item's change shows that no absent thread has locked the connection.
                if connection.total_changes != change_count:
                    _, path = next(_list_written_databases(connection), ("", ""))
            if path:
                raise create_write_error(path)
        for connection, path in self._transactions:
            has_ended = False  # A rollback cannot restore the file, so later reads would be torn.
            with _ignore_errors:
                has_ended = not any(_list_written_databases(connection))
            if has_ended:
                raise create_write_error(path)
        for stream, fd in _list_c_streams() if self._stream_states else ():
            if (expected := self._stream_states.get((stream, fd))) is None:
                continue
            if _is_log(fd):
                _flush_stream(stream)
            elif self._read_stream_state(stream) != expected:
                raise create_write_error(f"/dev/fd/{fd}")
