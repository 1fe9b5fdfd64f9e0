"""The parent's sqlite3 and APSW connections to files, which SQLite forbids a forked process to use.

A clone marks them as closed. It cannot call sqlite3_close, whose rollback or checkpoint would
delete the parent's journal. See journal/sqlite-connections.md.
"""

import contextlib
import ctypes
import functools
import gc
import itertools
import sys
import threading
import weakref
from collections.abc import Iterator
from typing import Any

from ._instance_search import get_loaded_types
from ._library import library

_SQLITE_NOTFOUND = 12
_SQLITE_FCNTL_LOCKSTATE = 1
_SQLITE_FCNTL_VFSNAME = 12
# SQLITE_MUTEX_STATIC_MAIN, _MEM and _PRNG. They guard counters, a random generator and lists that
# change by one store. The VFS's mutex guards records that an absent thread can leave incomplete.
_RELEASABLE_MUTEX_IDS = (2, 3, 5)
# The indices of xClose, xFileControl and xShmUnmap in sqlite3_io_methods, after iVersion at 0.
_CLOSE_INDEX = 1
_FILE_CONTROL_INDEX = 10
_UNMAP_INDEX = 16
_Method = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_void_p)
_MethodTable = ctypes.c_void_p * 19
# A C function that ignores its arguments and returns 1, which is SQLITE_ERROR.
_FAILING_METHOD_ADDRESS = ctypes.cast(ctypes.pythonapi.Py_IsInitialized, ctypes.c_void_p).value
_FAILING_METHODS = _MethodTable(3, *[_FAILING_METHOD_ADDRESS] * 18)
_CLOSED_DATABASE_TEXTS = ("Cannot operate on a closed database.", "The connection has been closed")
_STATEMENT_TYPE_NAMES = ("sqlite3.Blob", "sqlite3.Statement", "apsw.Blob", "apsw.Cursor")
_REMEDY_TEXT = (
    "An item cannot use the parent's connection to an SQLite file; connect in the initializer of"
    " flockfork.map or imap."
)


def _get_handle(connection: Any) -> ctypes.c_void_p:
    return ctypes.c_void_p.from_address(id(connection) + object.__basicsize__)


def _is_of_apsw(connection: Any) -> bool:
    return issubclass(type(connection), get_loaded_types({"apsw": "Connection"}))


def _is_open(connection: Any) -> bool:
    """The handle is already freed while a thread in close() waits for the GIL."""
    if _is_of_apsw(connection):
        return bool(_get_handle(connection))
    # Since Python 3.11, close() first drops the statement cache.
    has_cache = functools._lru_cache_wrapper in map(type, gc.get_referents(connection))
    return bool(_get_handle(connection)) and (has_cache or sys.version_info < (3, 11))


def _call_method(file_address: int, index: int, number: int = 0, pointer: object = None) -> int:
    """Calls a method of the sqlite3_file at `file_address`."""
    table_address = ctypes.c_void_p.from_address(file_address).value
    if not table_address or not (address := _MethodTable.from_address(table_address)[index]):
        return _SQLITE_NOTFOUND
    return int(_Method(address)(file_address, number, pointer))


def _load_sqlite(module_name: str) -> ctypes.CDLL:
    return ctypes.CDLL(getattr(sys.modules[module_name], "__file__", None))


def _release_global_mutexes() -> None:
    """A query of another thread takes them at each allocation, so a clone often inherits one."""
    for module_name in filter(sys.modules.get, ("_sqlite3", "apsw")):
        with contextlib.suppress(AttributeError, OSError):  # The module hides SQLite's symbols.
            sqlite = _load_sqlite(module_name)
            sqlite.sqlite3_mutex_alloc.restype = ctypes.c_void_p
            for mutex_id in _RELEASABLE_MUTEX_IDS:
                mutex = ctypes.c_void_p(sqlite.sqlite3_mutex_alloc(mutex_id))
                sqlite.sqlite3_mutex_try(mutex)
                sqlite.sqlite3_mutex_leave(mutex)


def _hide_inherited_files() -> bool:
    """Keeps new connections from sharing the locks and the WAL index of the parent's, which an
    absent thread can be using or opening. Returns whether that has succeeded."""
    try:
        for module_name in filter(sys.modules.get, ("_sqlite3", "apsw")):
            if library.ff_hide_sqlite_files(_load_sqlite(module_name).sqlite3_vfs_find) != 0:
                return False
    except (AttributeError, OSError):  # The module hides SQLite's symbols.
        return False
    return True


def _list_file_addresses(connection: Any) -> Iterator[int]:
    """Yields the sqlite3_file of each named database. Takes no mutex of `connection`."""
    sqlite = _load_sqlite("apsw" if _is_of_apsw(connection) else "_sqlite3")
    get_filename, get_file = sqlite.sqlite3_db_filename, sqlite.sqlite3_database_file_object
    get_filename.restype = get_file.restype = ctypes.c_void_p
    sqlite.sqlite3_db_name.restype = ctypes.c_char_p
    handle = _get_handle(connection)
    for index in itertools.count():
        if (schema := sqlite.sqlite3_db_name(handle, index)) is None:
            return
        if (filename := get_filename(handle, schema)) and ctypes.string_at(filename):
            address = get_file(ctypes.c_void_p(filename))
            lock_level = ctypes.byref(ctypes.c_int())
            # A database of the VFS memdb has a name too, but reports no lock.
            result = _call_method(address, _FILE_CONTROL_INDEX, _SQLITE_FCNTL_LOCKSTATE, lock_level)
            if result != _SQLITE_NOTFOUND:
                yield address


def _close_file(address: int, is_hidden: bool) -> None:
    """SQLite shares the locks and the WAL index of an inode among a process's open files."""
    vfs_name = ctypes.c_char_p()
    _call_method(address, _FILE_CONTROL_INDEX, _SQLITE_FCNTL_VFSNAME, ctypes.byref(vfs_name))
    # Other VFSs share no such state, and unix-dotfile would remove the parent's lock directory.
    if (vfs_name.value or b"").split(b"/")[-1] in (b"unix", b"unix-excl"):
        if not is_hidden:  # These take the inode's mutexes.
            _call_method(address, _UNMAP_INDEX)
            _call_method(address, _CLOSE_INDEX)
        # A new connection with cache=shared still finds the file.
        ctypes.c_void_p.from_address(address).value = ctypes.addressof(_FAILING_METHODS)


def _is_statement_reference(entry: Any) -> bool:
    return type(entry) is weakref.ref and _get_type_name(entry()) in _STATEMENT_TYPE_NAMES


def _get_type_name(instance: object) -> str:
    return type.__repr__(type(instance)).removeprefix("<class '").removesuffix("'>")


def _detach_apsw_blob(blob: object, connection: object) -> None:
    """Marks it as closed. It checks only its own handle, which follows its connection."""
    fields = (ctypes.c_void_p * 2).from_address(id(blob) + object.__basicsize__)
    if fields[0] == id(connection):
        fields[1] = None


class SqliteConnections:
    """Created in the parent. Keeps `cursors` alive, because the reset of a statement can commit."""

    def __init__(self, connections: list[Any], cursors: list[Any]) -> None:
        self._connections = connections
        self._retained_objects = cursors
        self._file_addresses: set[int] = set()
        self._has_detached_connection = False
        self._has_other_threads = len(sys._current_frames()) > 1
        self._are_files_hidden = False
        self._lock = threading.RLock()

    def detach_connections(self) -> None:
        """In a clone."""
        if len(sys._current_frames()) == 1:  # A thread of a fork hook may be using SQLite.
            _release_global_mutexes()
            self._are_files_hidden = self._has_other_threads and _hide_inherited_files()
        for connection in filter(_is_open, self._connections):
            try:
                if not (addresses := set(_list_file_addresses(connection))):
                    continue
                self._file_addresses |= addresses
            except AttributeError:  # Before SQLite 3.39, any connection may have a file.
                pass
            self._retain_statements(connection)
            _get_handle(connection).value = None
            self._has_detached_connection = True
        if self._file_addresses:
            sys.addaudithook(self._close_files_before_connect)
            if apsw := sys.modules.get("apsw"):  # Its hooks run before a connection takes a lock.
                apsw.connection_hooks.insert(0, lambda _: self._close_files())

    def explain_error(self, error: BaseException) -> None:
        if self._has_detached_connection and error.args and type(text := error.args[0]) is str:
            if any(entry in text for entry in _CLOSED_DATABASE_TEXTS) and _REMEDY_TEXT not in text:
                error.args = (f"{text} {_REMEDY_TEXT}", *error.args[1:])

    def _retain_statements(self, connection: Any) -> None:
        """Keeps close() from finalizing the cached statements and the blobs of `connection`."""
        for referent in gc.get_referents(connection):
            self._retained_objects.append(referent)
            if type(referent) is list and any(map(_is_statement_reference, referent)):
                self._retained_objects += [reference() for reference in referent]
                for reference in referent:
                    if _get_type_name(reference()) == "apsw.Blob":
                        _detach_apsw_blob(reference(), connection)
                referent.clear()

    def _close_files_before_connect(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "sqlite3.connect" or (event == "import" and arguments[0] == "apsw"):
            self._close_files()

    def _close_files(self) -> None:
        """Not before an item connects, since an absent thread can hold a mutex of xClose."""
        with self._lock:
            while self._file_addresses:
                _close_file(self._file_addresses.pop(), self._are_files_hidden)
