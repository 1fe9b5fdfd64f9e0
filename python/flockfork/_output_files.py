"""Completes the files that a clone leaves open, as the interpreter's shutdown would."""

import contextlib
import ctypes
import errno
import io
import os
import stat
import sys
import threading
import weakref
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from ._deadlock_detector import is_waiting_for_thread
from ._instance_search import find_instances, get_loaded_types, list_subclasses, select_instances
from ._library_buffers import get_wrapper_depth, is_output_file, list_wrapped_descriptors
from ._shared_state import is_standard_output, list_descriptors

# Their close() writes data, although they show no descriptor and no mode.
_CONTAINER_TYPE_NAMES = {"zipfile": "ZipFile", "h5py": "File", "pysam": "BGZFile"}
_DATABASE_TYPE_NAMES = {"shelve": "Shelf", "dbm.dumb": "_Database"}
_BUFFER_TYPES = (io.BufferedWriter, io.BufferedRandom)
# From the errors of dbm.ndbm, dbm.gnu, dbm.dumb and dbm.sqlite3 for a deletion.
_READ_ONLY_TEXTS = ("cannot delete item", "Reader can't delete", "reading only", "readonly")
_LOCK_TIMEOUT_SECONDS = 1.0
_flush_c_streams = ctypes.CDLL(None, use_errno=True).fflush
_inherited_databases: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()


def _list_output_descriptors(has_type: Callable[[int], bool] = stat.S_ISREG) -> set[int]:
    return {
        fd
        for fd, status, flags in list_descriptors()
        if has_type(status.st_mode) and status.st_nlink > 0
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


def _select_encoders(files: list[Any]) -> list[Any]:
    """Returns each before those that it wraps."""
    io_types = (io.TextIOWrapper, io.FileIO, *_BUFFER_TYPES)
    encoders = [file for file in files if not issubclass(type(file), io_types)]
    return sorted(encoders, key=get_wrapper_depth, reverse=True)


def _find_databases() -> list[Any]:
    """Returns shelves first. Those of dbm.dumb keep no descriptor, so a clone can inherit one that
    its parent writes."""
    return [
        database
        for base in get_loaded_types(_DATABASE_TYPE_NAMES)
        for database in find_instances(list_subclasses(base))
    ]


def record_parent_files() -> Callable[[], None]:
    """Before a fork. A clone calls the result, and then leaves the parent's databases alone."""
    databases = weakref.WeakValueDictionary({id(entry): entry for entry in _find_databases()})
    return partial(_inherited_databases.update, databases)


def _is_read_only_shelf(database: Any) -> bool:
    """With `writeback`, it would write each entry that has been read. A dbm object shows its mode
    only by an error, and the deletion of an absent key changes nothing."""
    if not getattr(database, "writeback", False):
        return False
    try:
        if type(database.dict).__module__.startswith(("dbm.", "_dbm", "_gdbm")):
            del database.dict[os.urandom(16)]
    except Exception as error:
        return any(text in str(error) for text in _READ_ONLY_TEXTS)
    return False


def _list_output_files(fds: set[int]) -> list[Any]:
    """Returns each file before the files that it writes to. The search fetches every container
    that gc.freeze has not excluded, so it is made only if a file can be open for writing."""
    databases = [
        entry
        for entry in _find_databases()
        if id(entry) not in _inherited_databases and not _is_read_only_shelf(entry)
    ]
    if not fds:
        return databases
    container_types = get_loaded_types(_CONTAINER_TYPE_NAMES)
    instances = find_instances([
        entry
        for entry in list_subclasses(object)
        if _is_writer_type(entry) or issubclass(entry, container_types)
    ])
    files = [file for file in instances if _writes_to(file, fds)]
    return [
        *databases, *_select_encoders(files), *select_instances(instances, *container_types),
        *select_instances(files, io.TextIOWrapper), *select_instances(files, *_BUFFER_TYPES),
    ]


def _flush_files(files: list[Any]) -> None:
    for file in files:
        with contextlib.suppress(ValueError):  # Another thread has closed it.
            file.flush()


def _write_to_pipe(write: Callable[[], object]) -> None:
    """Waits for the reader, but not for the lock of a thread that is blocked in a write."""

    def call_write() -> None:
        with contextlib.suppress(OSError, ValueError):  # The reader can have left.
            write()

    thread = threading.Thread(target=call_write, daemon=True)
    thread.start()
    while thread.is_alive():
        thread.join(_LOCK_TIMEOUT_SECONDS)
        with contextlib.suppress(OSError):  # The thread has exited.
            if is_waiting_for_thread(Path(f"/proc/self/task/{thread.native_id}")):
                return


def _flush_pipes() -> None:
    """Closes only the encoders of the io module. Other wrappers, such as asyncio's, can raise."""
    if not (fds := _list_output_descriptors(stat.S_ISFIFO)):
        return
    types = [entry for entry in list_subclasses(object) if _is_writer_type(entry)]
    instances = select_instances(find_instances(types), io.IOBase)
    files = [file for file in instances if _writes_to(file, fds)]
    for file in select_instances(files, io.TextIOWrapper):
        _write_to_pipe(file.flush)
    for file in _select_encoders(files):
        _write_to_pipe(file.close)
    for file in select_instances(files, *_BUFFER_TYPES):
        _write_to_pipe(file.flush)
    _write_to_pipe(partial(_flush_c_streams, None))


def _flush_native_files() -> None:
    if (hdf5 := sys.modules.get("h5py.h5f")) is not None:
        # A dataset keeps its file open after the File object has gone.
        for object_id in hdf5.get_obj_ids(types=hdf5.OBJ_FILE | hdf5.OBJ_DATASET | hdf5.OBJ_GROUP):
            hdf5.flush(object_id)
    if _flush_c_streams(None) != 0 and ctypes.get_errno() not in (errno.EBADF, errno.EPIPE):
        raise OSError(ctypes.get_errno(), "fflush of the clone's C streams failed")


def flush_output_files() -> None:
    """Raises if a file cannot be written. The files stay open, so an encoder's lacks its end."""
    files = _list_output_files(fds := _list_output_descriptors())
    for types in ((io.TextIOWrapper,), get_loaded_types({"gzip": "GzipFile"}), _BUFFER_TYPES):
        _flush_files(select_instances(files, *types))
    for database in select_instances(files, *get_loaded_types(_DATABASE_TYPE_NAMES)):
        with contextlib.suppress(ValueError):  # It is closed.
            database.sync()
    if fds:
        _flush_native_files()


def close_output_files() -> None:
    """Raises if a file cannot be written."""
    files = _list_output_files(fds := _list_output_descriptors())
    for types in ((io.TextIOWrapper,), _BUFFER_TYPES):
        _flush_files(select_instances(files, *types))
    for file in files:  # A text file also closes an encoder that the search has not found.
        # A wrapper can have closed it, and an object with a bare descriptor would close that again.
        wrapped_fds = fds.intersection(list_wrapped_descriptors(file))
        if all(os.path.lexists(f"/proc/self/fd/{fd}") for fd in wrapped_fds):
            file.close()
    if fds:
        _flush_native_files()
    _flush_pipes()
