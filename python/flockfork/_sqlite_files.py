"""The files of the parent's sqlite3 connections in the clones of map().

A clone's descriptors and WAL index are copies, but a path names the current file. SQLite must not
combine the two. See journal/bugs/python_imap_reads_wrong_rows_from_sqlite_wal.md.
"""

import contextlib
import ctypes
import errno
import functools
import gc
import os
import sys
from collections.abc import Iterator
from typing import Any, NamedTuple

_READ_VERSION_OFFSET = 19  # In the header of a database.
_WAL_READ_VERSION = b"\2"
_ignore_errors = contextlib.suppress(Exception)


class _SqliteVfs(ctypes.Structure):
    """The first members of sqlite3_vfs."""

    _fields_ = [("limits", ctypes.c_int * 3), ("next", ctypes.c_void_p), ("name", ctypes.c_char_p)]


class _SqliteUnixFile(ctypes.Structure):
    """The first members of unixFile in SQLite's os_unix.c."""

    _fields_ = [
        ("methods", ctypes.c_void_p),
        ("vfs", ctypes.POINTER(_SqliteVfs)),
        ("inode", ctypes.c_void_p),
        ("fd", ctypes.c_int),
        ("lock_level", ctypes.c_ubyte),
        ("flags", ctypes.c_ushort),
        ("last_errno", ctypes.c_int),
        ("lock_path", ctypes.c_void_p),
        ("unused_fd", ctypes.c_void_p),
        ("path", ctypes.c_void_p),
        ("wal_index", ctypes.c_void_p),
    ]


class _Database(NamedTuple):
    connection: Any
    schema: bytes
    path: bytes
    vfs_name: bytes
    file: _SqliteUnixFile  # Valid until the connection closes or detaches the database.


def get_sqlite_handle(connection: Any) -> tuple[ctypes.CDLL, ctypes.c_void_p]:
    sqlite = ctypes.CDLL(getattr(sys.modules["_sqlite3"], "__file__", None))
    return sqlite, ctypes.c_void_p.from_address(id(connection) + object.__basicsize__)


def is_locked_by_absent_thread(connection: Any) -> bool:
    sqlite, handle = get_sqlite_handle(connection)
    sqlite.sqlite3_db_mutex.restype = ctypes.c_void_p
    mutex = ctypes.c_void_p(sqlite.sqlite3_db_mutex(handle))
    if sqlite.sqlite3_mutex_try(mutex) != 0:
        return True
    sqlite.sqlite3_mutex_leave(mutex)
    return False


def _is_open(connection: Any) -> bool:
    """The handle is already freed while a thread in close() waits for the GIL."""
    if sys.version_info < (3, 11):
        return bool(get_sqlite_handle(connection)[1]) and not is_locked_by_absent_thread(connection)
    # close() first drops the statement cache.
    return functools._lru_cache_wrapper in map(type, gc.get_referents(connection))


def _list_schema_names(connection: Any) -> Iterator[bytes]:
    """Executes no statement, which would call the program's callbacks."""
    yield b"main"
    sqlite, handle = get_sqlite_handle(connection)
    if hasattr(sqlite, "sqlite3_db_name"):  # Since SQLite 3.39.
        sqlite.sqlite3_db_name.restype = ctypes.c_char_p
        index = 1
        while (name := sqlite.sqlite3_db_name(handle, index)) is not None:
            yield name
            index += 1


def _list_databases(connection: Any) -> Iterator[_Database]:
    """Yields the databases whose file is a unixFile. Takes no mutex since Python 3.11."""
    if not _is_open(connection):
        return
    sqlite, handle = get_sqlite_handle(connection)
    sqlite.sqlite3_db_filename.restype = ctypes.c_void_p
    sqlite.sqlite3_database_file_object.restype = ctypes.POINTER(_SqliteUnixFile)
    for schema in _list_schema_names(connection):
        filename = sqlite.sqlite3_db_filename(handle, schema)
        if not filename or not (path := ctypes.string_at(filename)):
            continue
        file = sqlite.sqlite3_database_file_object(ctypes.c_void_p(filename)).contents
        # The file of another VFS has another layout, and can be shorter.
        is_unix_file = file.methods and file.path == filename
        if is_unix_file and (vfs_name := file.vfs.contents.name).startswith(b"unix"):
            yield _Database(connection, schema, path, vfs_name, file)


def _find_file(database: _Database) -> _SqliteUnixFile | None:
    """Returns None if the connection has closed or detached `database`."""
    for entry in _list_databases(database.connection):
        if (entry.schema, entry.path) == (database.schema, database.path):
            return entry.file
    return None


def _get_journal_paths(connection: Any, schema: bytes) -> list[int]:
    """Returns the addresses of the pager's strings for the rollback journal and the WAL."""
    sqlite, handle = get_sqlite_handle(connection)
    sqlite.sqlite3_db_filename.restype = ctypes.c_void_p
    filename = ctypes.c_void_p(sqlite.sqlite3_db_filename(handle, schema))
    functions = (sqlite.sqlite3_filename_journal, sqlite.sqlite3_filename_wal)
    for get_path in functions:
        get_path.restype = ctypes.c_void_p
    return [address for get_path in functions if (address := get_path(filename))]


def hide_journals(connection: Any, schema: bytes) -> None:
    """Keeps `connection` from opening or deleting the rollback journal and the WAL of `schema`."""
    for address in _get_journal_paths(connection, schema):
        # With a final slash, the path names no file.
        ctypes.memset(address + len(ctypes.string_at(address)) - 1, ord("/"), 1)


def _protect_dotfile_lock(database: _Database) -> None:
    """The lock of this VFS is a directory, which an unlock in a clone would remove."""
    file = database.file
    is_locked = database.vfs_name == b"unix-dotfile" and file.lock_level != 0
    if is_locked and ctypes.string_at(file.lock_path) == database.path + b".lock":
        ctypes.memset(file.lock_path, 0, 1)  # SQLite ignores the ENOENT of the empty path.


def _find_file_id(file: _SqliteUnixFile, status: os.stat_result) -> Any:
    """Returns the key by which SQLite shares locks and a WAL index, if it matches `status`."""
    if not file.inode:
        return None
    file_id = (ctypes.c_uint64 * 2).from_address(file.inode)  # Starts unixInodeInfo.
    return file_id if tuple(file_id) == (status.st_dev, status.st_ino) else None


def _unshare_inode(file: _SqliteUnixFile) -> None:
    """Gives later connections their own locks and WAL index."""
    if (file_id := _find_file_id(file, os.fstat(file.fd))) is not None:
        file_id[:] = [0, 0]


def _reopen_shared_file(database: _Database) -> bool:
    """Later connections would rely on this one's lock, so that must not be a lock on a copy."""
    file = _find_file(database)
    if file is None or _find_file_id(file, os.stat(database.path)) is None:
        return False
    sqlite, _ = get_sqlite_handle(database.connection)
    filename = ctypes.c_void_p(file.path)
    if any(sqlite.sqlite3_uri_boolean(filename, name, 0) for name in (b"immutable", b"nolock")):
        return False
    with open(database.path, "rb", buffering=0) as current_file:
        os.dup2(current_file.fileno(), file.fd, inheritable=False)
    return True


def _read_version(file: int | bytes) -> tuple[int, int] | None:
    with contextlib.suppress(OSError):
        status = os.stat(file)
        return status.st_size, status.st_mtime_ns
    return None


def _is_wal_mode(file: _SqliteUnixFile) -> bool:
    return os.pread(file.fd, 1, _READ_VERSION_OFFSET) == _WAL_READ_VERSION


def _is_wal_empty(path: bytes) -> bool:
    version = _read_version(path + b"-wal")
    return version is None or version[0] == 0


def _has_active_journal(database: _Database) -> bool:
    """SQLite writes the first byte of the journal before it changes the database."""
    path = ctypes.string_at(_get_journal_paths(database.connection, database.schema)[0])
    with contextlib.suppress(FileNotFoundError), open(path, "rb") as journal:
        return any(journal.read(1))
    return False


class SqliteFiles:
    """Created in the child that the daemon captures, where no other thread uses a connection."""

    def __init__(self, connections: list[Any]) -> None:
        # Databases in rollback mode without a partial transaction, and their versions.
        self._committed_databases: list[tuple[_Database, object]] = []
        # Databases whose WAL is not open yet, and the versions of the paths that they depend on.
        self._unopened_wals: list[tuple[_Database, dict[bytes, object]]] = []
        # The paths of those whose WAL was empty, and their versions at the start of the clone.
        self._checkpointed_versions: dict[bytes, object] = {}
        databases: list[_Database] = []
        for connection in connections:
            with _ignore_errors:
                databases.extend(_list_databases(connection))
        files = [database.file for database in databases]
        self._indexed_inodes = {file.inode for file in files if file.wal_index}
        self._locked_inodes = {file.inode for file in files if file.lock_level != 0}
        for database in databases:
            with _ignore_errors:
                _protect_dotfile_lock(database)
                self._isolate_database(database)

    def _isolate_database(self, database: _Database) -> None:
        file, path = database.file, database.path
        has_wal_index = file.inode in self._indexed_inodes
        version = _read_version(file.fd)
        is_wal_mode = _is_wal_mode(file)
        # Connections that all open the current WAL index must share their locks on it.
        if has_wal_index or not is_wal_mode:
            _unshare_inode(file)
        if not is_wal_mode:
            if not _has_active_journal(database):
                self._committed_databases.append((database, version))
            elif file.inode and file.inode not in self._locked_inodes:
                file.fd = -1  # Fails each read, because another process has a partial transaction.
        elif file.lock_level == 0:  # An open WAL implies a lock.
            versions: dict[bytes, object] = {path: version}
            if has_wal_index:
                versions[path + b"-wal"] = _read_version(path + b"-wal")
            self._unopened_wals.append((database, versions))
            if _is_wal_empty(path):
                self._checkpointed_versions[path] = version

    def validate_copies(self) -> None:
        """In a clone. The copy of a committed database needs no journal."""
        for path in self._checkpointed_versions:
            self._checkpointed_versions[path] = _read_version(path)
        for database, _ in self._unopened_wals:
            with _ignore_errors:
                if _reopen_shared_file(database):
                    self._checkpointed_versions.pop(database.path, None)
        for database, version in self._committed_databases:
            with _ignore_errors:
                if (file := _find_file(database)) is None:
                    continue
                if _read_version(file.fd) == version:
                    hide_journals(database.connection, database.schema)
                # The copy of a file in memory, or of an unlinked one, has no modification time.
                elif not os.readlink(f"/proc/self/fd/{file.fd}").startswith("/memfd:"):
                    file.fd = -1  # Fails each read, because the copy may be of a partial write.

    def check_unchanged(self) -> None:
        """Raises OSError if this clone may have read a WAL that does not match its copies."""
        for database, versions in self._unopened_wals:
            if all(_read_version(path) == version for path, version in versions.items()):
                continue
            # Only a checkpoint, which changes the database, empties a WAL that has had frames.
            start_version = self._checkpointed_versions.get(database.path, ())
            if _is_wal_empty(database.path) and _read_version(database.path) == start_version:
                continue
            file = _find_file(database)
            # Outside WAL mode, a read leaves no lock.
            if file is None or file.lock_level != 0 or not _is_wal_mode(file):
                raise OSError(
                    errno.ESTALE,
                    f"the WAL database {os.fsdecode(database.path)!r} has changed since the call;"
                    " query the parent's connection before the call, or connect in the item",
                )
