"""Completes the files that a clone leaves open, as the interpreter's shutdown would."""

import contextlib
import ctypes
import errno
import io
import os
import stat
from typing import Any

from ._instance_search import find_instances, get_loaded_types, list_subclasses, select_instances
from ._library_buffers import is_output_file, list_wrapped_descriptors
from ._shared_state import is_standard_output, list_descriptors

# Their close() writes data, although they show no descriptor and no mode.
_CONTAINER_TYPE_NAMES = {"zipfile": "ZipFile", "h5py": "File", "pysam": "BGZFile"}
_BUFFER_TYPES = (io.BufferedWriter, io.BufferedRandom)
_flush_c_streams = ctypes.CDLL(None, use_errno=True).fflush


def _list_output_descriptors() -> set[int]:
    return {
        fd
        for fd, status, flags in list_descriptors()
        if stat.S_ISREG(status.st_mode) and status.st_nlink > 0
        if flags & os.O_ACCMODE != os.O_RDONLY and not is_standard_output(fd)
    }


def _writes_to(file: Any, fds: set[int]) -> bool:
    if issubclass(type(file), io.IOBase):
        with contextlib.suppress(Exception):  # It is closed, or has no descriptor.
            return file.fileno() in fds and bool(file.writable())
        return False
    return is_output_file(file) or not fds.isdisjoint(list_wrapped_descriptors(file))


def _is_writer_type(candidate: type) -> bool:
    names = {name for base in candidate.__mro__ for name in vars(base)}
    return "write" in names and "close" in names


def close_output_files() -> None:
    """Raises if a file cannot be written. The search fetches every container that gc.freeze has not
    excluded, so it is made only if a file is open for writing."""
    if not (fds := _list_output_descriptors()):
        return
    container_types = get_loaded_types(_CONTAINER_TYPE_NAMES)
    instances = find_instances([
        entry
        for entry in list_subclasses(object)
        if _is_writer_type(entry) or issubclass(entry, container_types)
    ])
    files = [file for file in instances if _writes_to(file, fds)]
    buffers = [*select_instances(files, io.TextIOWrapper), *select_instances(files, *_BUFFER_TYPES)]
    for file in buffers:
        file.flush()
    # A compressor writes its trailer to one of those buffers.
    io_types = (io.TextIOWrapper, io.FileIO, *_BUFFER_TYPES)
    encoders = [file for file in files if not issubclass(type(file), io_types)]
    for file in (*encoders, *select_instances(instances, *container_types)):
        file.close()
    for file in buffers:  # A text file also closes an encoder that the search has not found.
        file.close()
    if _flush_c_streams(None) != 0 and ctypes.get_errno() != errno.EBADF:
        raise OSError(ctypes.get_errno(), "fflush of the clone's C streams failed")
