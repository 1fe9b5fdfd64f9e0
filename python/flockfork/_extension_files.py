"""The parent's files of extension modules whose state no attribute shows."""

import contextlib
import ctypes
import errno
import os
import sys
from typing import Any

from ._absent_workers import guard_method
from ._library_buffers import create_write_error

# That of `htsfile` in pysam's HTSFile, after Cython's method table.
_HTS_FILE_OFFSET = object.__basicsize__ + ctypes.sizeof(ctypes.c_void_p)
_ignore_errors = contextlib.suppress(Exception)


def _check_zstandard_writer(writer: Any) -> None:
    try:
        os.write(writer.fileno(), b"")
    except OSError as error:
        if error.errno in (errno.EBADF, errno.EINVAL):  # It is read-only or detached.
            raise create_write_error(writer) from None


def _detach_hts_file(file: Any) -> None:
    """Marks it as closed. close() would wait for its threads."""
    pointer = ctypes.c_void_p.from_address(id(file) + _HTS_FILE_OFFSET)
    address, pointer.value = pointer.value, None
    if file.is_open:
        pointer.value = address


class ExtensionFiles:
    """Created in the parent."""

    def __init__(self, files: list[Any]) -> None:
        hts_type = getattr(sys.modules.get("pysam"), "HTSFile", ())
        self._threaded_readers = []
        for file in files:
            with _ignore_errors:
                if issubclass(type(file), hts_type) and file.is_read and file.threads > 1:
                    self._threaded_readers.append(file)
        self._hdf5_files: list[Any] = []
        if h5f := getattr(sys.modules.get("h5py"), "h5f", None):
            # A dataset or a group keeps its file open.
            for entry in h5f.get_obj_ids(types=h5f.OBJ_FILE | h5f.OBJ_GROUP | h5f.OBJ_DATASET):
                with _ignore_errors:
                    file = sys.modules["h5py"].h5i.get_file_id(entry)
                    if file.get_intent() & h5f.ACC_RDWR and file not in self._hdf5_files:
                        h5f.flush(file)  # A clone's flush then writes only the changes of items.
                        self._hdf5_files.append(file)

    def detach_files(self) -> None:
        """In a clone."""
        guard_method("zstandard", "ZstdCompressionWriter", "write", _check_zstandard_writer)
        for file in self._threaded_readers:
            _detach_hts_file(file)

    def check_unwritten(self) -> None:
        for file in self._hdf5_files:
            try:
                if file.valid:
                    sys.modules["h5py"].h5f.flush(file)
            except (OSError, RuntimeError) as error:
                raise create_write_error(os.fsdecode(file.name)) from error

    def explain_error(self, error: BaseException) -> None:
        if self._threaded_readers and isinstance(error, ValueError) and "closed file" in str(error):
            error.args = (f"{error}; a clone cannot read the parent's pysam file with threads > 1",)
