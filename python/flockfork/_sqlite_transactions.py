"""The write transactions of the parent's sqlite3 connections in the clones of map()."""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

from ._library_buffers import create_write_error
from ._sqlite_files import get_sqlite_handle, hide_journals, is_locked_by_absent_thread

_SQLITE_TXN_WRITE = 2
_ignore_errors = contextlib.suppress(Exception)


def _has_write_transaction(connection: Any, schema: bytes) -> bool:
    """False for a closed connection."""
    if not get_sqlite_handle(connection)[1]:
        return False
    with _ignore_errors:  # The function needs SQLite 3.34.
        sqlite, handle = get_sqlite_handle(connection)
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


class SqliteTransactions:
    """Created in a clone, before its first task."""

    def __init__(self, connections: list[Any]) -> None:
        self._change_counts = []
        self._transactions: list[tuple[Any, bytes, str]] = []
        for connection in connections:
            with _ignore_errors:  # It is closed.
                self._change_counts.append((connection, connection.total_changes))
                self._protect_transaction(connection)

    def _protect_transaction(self, connection: Any) -> None:
        """Any end of the parent's transaction in a clone would delete the parent's journal."""
        if not connection.in_transaction or is_locked_by_absent_thread(connection):
            return
        for name, path in list(_list_written_databases(connection)):
            self._transactions.append((connection, os.fsencode(name), path))
            # A read would write dirty pages. 0 has no effect within a transaction.
            schema = name.replace('"', '""')
            connection.execute(f'PRAGMA "{schema}".cache_spill={(1 << 31) - 1}')
            connection.execute("PRAGMA query_only=1")
            hide_journals(connection, os.fsencode(name))

    def check_unwritten(self) -> None:
        """Raises OSError if this clone has written to a database."""
        for connection, change_count in self._change_counts:
            path = ""
            with _ignore_errors:
                # Only an item's change shows that no absent thread has locked the connection.
                if connection.total_changes != change_count:
                    _, path = next(_list_written_databases(connection), ("", ""))
            if path:
                raise create_write_error(path)

    def check_active(self) -> None:
        """Raises OSError if this clone has ended a transaction of the parent. A rollback cannot
        restore the file, so reads after it are torn."""
        for connection, schema, path in self._transactions:
            if not _has_write_transaction(connection, schema):
                raise create_write_error(path)
