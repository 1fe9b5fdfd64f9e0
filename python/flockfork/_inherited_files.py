"""The parent's file objects in the clones of map().

A buffer would hide that a write fails in a clone, would repeat the parent's unwritten bytes, and
can be locked by a thread that the clone lacks. So each clone replaces the buffers.
"""

import contextlib
import errno
import gc
import io
import os
import socket
import stat
import sys
import weakref
from collections import defaultdict
from types import SimpleNamespace
from typing import Any

from ._extension_files import ExtensionFiles
from ._fork_hooks import unfreeze_objects
from ._instance_search import find_instances, get_loaded_types, list_subclasses, select_instances
from ._library_buffers import LibraryBuffers, create_write_error, find_cpp_buffers
from ._library_buffers import is_file_type, is_output_file
from ._moved_offsets import is_revoked, revoke_file_objects
from ._sqlite_connections import SqliteConnections

_BUFFER_TYPES = (io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
_COMPRESSOR_TYPE_NAMES = {
    "gzip": "GzipFile", "bz2": "BZ2File", "lzma": "LZMAFile", "compression.zstd": "ZstdFile"
}
_APPEND_REMEDY_TEXT = (
    "one cause is a file that the parent has open for appending, which is the log in a clone; open"
    " it in the item"
)
# A file can be closed or unseekable, or can wrap an object of any class.
_ignore_errors = contextlib.suppress(Exception)

_known_files: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()
# gc.get_freeze_count() after the last search.
_searched_frozen_count = 0


def _get_descriptor(file: Any) -> int:
    with _ignore_errors:
        return int(file.fileno())
    return -1


def _find_shared_readers(buffers: list[Any], raw_files: list[Any]) -> set[int]:
    """Returns the id of each reader whose file offset another file object may share.

    No one offset can repeat the bytes that several objects have read ahead.
    """
    buffers_by_raw_id: dict[int, list[Any]] = defaultdict(list)
    for buffer in buffers:
        with _ignore_errors:
            buffers_by_raw_id[id(buffer.raw)].append(buffer)
    files_by_offset: dict[tuple[int, int, int], list[Any]] = defaultdict(list)
    for raw in raw_files:
        with _ignore_errors:
            status = os.fstat(raw.fileno())
            if stat.S_ISREG(status.st_mode):
                key = status.st_dev, status.st_ino, raw.tell()
                files_by_offset[key] += buffers_by_raw_id[id(raw)] or [raw]
    return {
        id(file)
        for files in files_by_offset.values()
        for file in files
        if len(files) > 1 and not isinstance(file, io.BufferedWriter)
    }


def _find_files(other_types: tuple[type, ...]) -> list[Any]:
    """Returns every object with the methods of a file, and the instances of `other_types`."""
    global _searched_frozen_count
    types = [
        entry
        for entry in list_subclasses(object)
        if is_file_type(entry) or issubclass(entry, other_types)
    ]
    # A search of the frozen objects freezes all others too, so it is not repeated without need.
    are_frozen_files_known = gc.get_freeze_count() == _searched_frozen_count
    with contextlib.nullcontext() if are_frozen_files_known else unfreeze_objects():
        files = {id(file): file for file in find_instances(types)}
    _searched_frozen_count = gc.get_freeze_count()
    for file_id, file in files.items():
        try:
            _known_files[file_id] = file
        except TypeError:  # Its type has no weak references, so the next search must find it.
            _searched_frozen_count = 0
    return list({**_known_files.copy(), **files}.values())


def _reset_buffer(buffer: Any, raw: object) -> None:
    """Gives a buffered file a new lock and an empty buffer."""
    base: Any = next(entry for entry in _BUFFER_TYPES if isinstance(buffer, entry))
    base.__init__(buffer, raw)


def _refuse_write(data: object) -> int:
    raise OSError(errno.EBADF, "a clone cannot write to a compressed file of the parent")


class InheritedFiles:
    """Created in the parent, so that the clones need not fetch every object."""

    def __init__(self) -> None:
        connection_types = get_loaded_types({"sqlite3": "Connection", "apsw": "Connection"})
        cursor_types = get_loaded_types({"sqlite3": "Cursor", "apsw": "Cursor"})
        files = _find_files(connection_types + cursor_types)

        def select_open_files(*types: type) -> list[Any]:
            return [file for file in select_instances(files, *types) if _get_descriptor(file) >= 0]

        self._raw_files = select_open_files(io.FileIO)
        self._buffers = select_open_files(*_BUFFER_TYPES)
        self._text_files = select_open_files(io.TextIOWrapper)
        self._compressors = select_open_files(*get_loaded_types(_COMPRESSOR_TYPE_NAMES))
        self._sqlite_connections = SqliteConnections(
            select_instances(files, *connection_types), select_instances(files, *cursor_types)
        )
        known_ids = set(map(id, (*self._buffers, *self._text_files, sys.stdout, sys.stderr)))
        self._other_outputs = [
            file for file in files if id(file) not in known_ids and is_output_file(file)
        ]
        self._extension_files = ExtensionFiles(files)
        self._writers: list[Any] = []
        for file in (*self._text_files, *self._buffers):
            with _ignore_errors:
                if isinstance(getattr(file, "buffer", file), io.BufferedRandom):
                    file.flush()  # So that the clones can read those bytes.

    def find_native_buffers(self) -> None:
        """In the child that the daemon captures, where no other thread can close a stream."""
        self._cpp_buffers = find_cpp_buffers()

    def release_files(self) -> None:
        """In the parent, where a file must close as soon as the program drops it."""
        vars(self).clear()

    def replace_buffers(self) -> None:
        """In a clone."""
        files = (*self._raw_files, *self._buffers, *self._text_files)
        revoked_files = {
            id(file): file
            for file in files
            if is_revoked(_get_descriptor(file)) and file.readable()
        }
        shared_reader_ids = _find_shared_readers(self._buffers, self._raw_files)
        states = []
        for buffer in self._buffers:
            if id(buffer) in shared_reader_ids:
                continue
            with _ignore_errors:
                # Only a descriptor can repeat the bytes that were read ahead, or refuse the read.
                has_descriptor = isinstance(buffer.raw, (io.FileIO, socket.SocketIO))
                if not has_descriptor and not isinstance(buffer, io.BufferedWriter):
                    continue
                offset = None
                with _ignore_errors:
                    if has_descriptor and not isinstance(buffer, io.BufferedWriter):
                        offset = buffer.tell()
                states.append((buffer, buffer.raw, offset))
                _reset_buffer(buffer, io.BytesIO())  # Receives the parent's pending text.
        for text_file in self._text_files:
            with _ignore_errors:
                text_file.flush()
                if id(text_file) in revoked_files:
                    text_file.reconfigure(write_through=True)
        for buffer, raw, offset in states:
            with _ignore_errors:
                if offset is not None:
                    raw.seek(offset)
            with _ignore_errors:
                _reset_buffer(buffer, raw)
        decoders = [
            compressor._buffer
            for compressor in self._compressors
            if is_revoked(_get_descriptor(compressor))
            if isinstance(getattr(compressor, "_buffer", None), io.BufferedReader)
        ]
        for decoder in decoders:  # The thread that has moved the offset can hold its lock.
            _reset_buffer(decoder, decoder.raw)
        revoke_file_objects([*revoked_files.values(), *(decoder.raw for decoder in decoders)])
        for compressor in self._compressors:
            compressor.write = _refuse_write
            # For a write method that the parent has bound.
            encoder = SimpleNamespace(compress=_refuse_write, flush=lambda *mode: b"")
            compressor.compress = compressor._compressor = encoder
            if isinstance(getattr(compressor, "_buffer", None), io.BufferedWriter):  # Since 3.12.
                compressor._buffer.write = _refuse_write
        for file in (*self._text_files, *self._buffers):
            with _ignore_errors:
                if getattr(file, "buffer", None) in self._compressors:
                    file.buffer.flush = lambda: None  # It would write an empty block.
                    file.reconfigure(write_through=True)
                elif file.writable():
                    self._writers.append(file)
        self._extension_files.detach_files()
        self._library_buffers = LibraryBuffers(self._other_outputs, self._cpp_buffers)
        self._sqlite_connections.detach_connections()

    def flush_files(self) -> None:
        """Raises OSError if this clone has written to a file whose descriptor is detached."""
        for file in self._writers:
            try:
                if _get_descriptor(file) >= 0:
                    file.flush()
            except OSError as error:
                if error.errno == errno.ESPIPE:  # Mode "a+" seeks in the log after the write.
                    continue
                raise create_write_error(getattr(file, "name", None)) from error
        self._extension_files.check_unwritten()
        self._library_buffers.check_unwritten()

    def explain_error(self, error: BaseException) -> None:
        """Adds the remedy to the message of `error`, if a detached file can have caused it."""
        if isinstance(error, OSError) and error.errno == errno.ESPIPE and error.filename is None:
            if any(file.mode == "ab+" for file in self._raw_files):
                error.strerror = f"{error.strerror}; {_APPEND_REMEDY_TEXT}"
                error.args = (error.errno, error.strerror)
        self._extension_files.explain_error(error)
        self._sqlite_connections.explain_error(error)
