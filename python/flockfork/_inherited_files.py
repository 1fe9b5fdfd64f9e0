"""The parent's file objects in the clones of map().

A buffer would hide that a write fails in a clone, would repeat the parent's unwritten bytes, and
can be locked by a thread that the clone lacks. So each clone replaces the buffers.
"""

import contextlib
import errno
import gc
import io
import sys
import weakref
from types import SimpleNamespace
from typing import Any

from ._fork_hooks import unfreeze_objects
from ._instance_search import find_instances

_BUFFER_TYPES = (io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
_COMPRESSOR_TYPE_NAMES = {"gzip": "GzipFile", "bz2": "BZ2File", "lzma": "LZMAFile"}
# A file can be closed or unseekable, or can wrap an object of any class.
_ignore_errors = contextlib.suppress(Exception)

_known_files: "weakref.WeakSet[Any]" = weakref.WeakSet()
# gc.get_freeze_count() after the last search.
_searched_frozen_count = 0


def _get_descriptor(file: Any) -> int:
    with _ignore_errors:
        return int(file.fileno())
    return -1


def _find_open_files() -> list[Any]:
    global _searched_frozen_count
    types: set[type] = {io.TextIOWrapper, *_BUFFER_TYPES}
    for module_name, type_name in _COMPRESSOR_TYPE_NAMES.items():
        types.add(getattr(sys.modules.get(module_name), type_name, io.TextIOWrapper))
    # A search of the frozen objects freezes all others too, so it is not repeated without need.
    are_frozen_files_known = gc.get_freeze_count() == _searched_frozen_count
    with contextlib.nullcontext() if are_frozen_files_known else unfreeze_objects():
        _known_files.update(find_instances(types))
    _searched_frozen_count = gc.get_freeze_count()
    return [file for file in list(_known_files) if _get_descriptor(file) >= 0]


def _refuse_write(data: object) -> int:
    raise OSError(errno.EBADF, "a clone cannot write to a compressed file of the parent")


class InheritedFiles:
    """Created in the parent, so that the clones need not fetch every object."""

    def __init__(self) -> None:
        files = _find_open_files()
        self._buffers = [file for file in files if type(file) in _BUFFER_TYPES]
        self._text_files = [file for file in files if type(file) is io.TextIOWrapper]
        self._compressors = set(files).difference(self._buffers, self._text_files)
        self._writers: list[Any] = []
        for buffer in self._buffers:
            if type(buffer) is io.BufferedRandom:  # So that the clones can read those bytes.
                with _ignore_errors:
                    buffer.flush()

    def release_files(self) -> None:
        """In the parent, where a file must close as soon as the program drops it."""
        self._buffers, self._text_files, self._compressors = [], [], set()

    def replace_buffers(self) -> None:
        """In a clone. __init__ gives a buffered file a new lock and an empty buffer."""
        states = []
        for buffer in self._buffers:
            with _ignore_errors:
                offset = None
                with _ignore_errors:
                    offset = buffer.tell()
                states.append((buffer, buffer.raw, offset))
                buffer.__init__(io.BytesIO())  # Receives the parent's pending text.
        for text_file in self._text_files:
            with _ignore_errors:
                text_file.flush()
        for buffer, raw, offset in states:
            with _ignore_errors:
                if offset is not None:
                    raw.seek(offset)
            with _ignore_errors:
                buffer.__init__(raw)
        for compressor in self._compressors:
            compressor.write = _refuse_write
            # For a write method that the parent has bound.
            encoder = SimpleNamespace(compress=_refuse_write, flush=lambda *mode: b"")
            compressor.compress = compressor._compressor = encoder
        for file in (*self._text_files, *self._buffers):
            with _ignore_errors:
                if getattr(file, "buffer", None) in self._compressors:
                    file.buffer.flush = lambda: None  # It would write an empty block.
                    file.reconfigure(write_through=True)
                elif file.writable():
                    self._writers.append(file)

    def flush_files(self) -> None:
        """Raises OSError if this clone has written to a file whose descriptor is detached."""
        for file in self._writers:
            try:
                if _get_descriptor(file) >= 0:
                    file.flush()
            except OSError as error:
                if error.errno == errno.ESPIPE:  # Mode "a+" seeks in the log after the write.
                    continue
                name = getattr(file, "name", None)
                message = f"a clone cannot write to the parent's file {name!r}; return the data"
                raise OSError(errno.EBADF, message) from error
