"""Keeps the clones that have one process ID from overwriting a file that is named after it.

See journal/bugs/kept_process_id_mixes_scratch_files.md.
"""

import builtins
import contextlib
import errno
import functools
import io
import os
import re
from collections.abc import Callable
from typing import Any

_ATTRIBUTE_PREFIX = "user.flockfork."
# Only the first processes of a PID namespace have smaller IDs, which are common as indexes too.
_MIN_PROCESS_ID = 300


def guard_process_id_files(fork_id: str, clone_id: int) -> None:
    """In a clone that has kept the process ID."""
    if os.getpid() >= _MIN_PROCESS_ID:
        guarded_open = _GuardedOpen(builtins.open, _ATTRIBUTE_PREFIX + fork_id, b"%d" % clone_id)
        if io.open is builtins.open:  # IPython and debuggers can have replaced one of them.
            vars(io)["open"] = guarded_open
        vars(builtins)["open"] = guarded_open


class _GuardedOpen:
    """Replaces open(). Like that, and unlike a Python function, it binds to no instance."""

    def __init__(self, open_file: Callable[..., Any], attribute_name: str, owner: bytes) -> None:
        if isinstance(open_file, _GuardedOpen):  # The parent is a clone.
            open_file = open_file._open_file
        functools.update_wrapper(self, open_file)
        self.__module__ = "builtins"  # For pickle.
        self._open_file: Callable[..., Any] = open_file
        self._pattern = re.compile(rb"(?<!\d)%d(?!\d)" % os.getpid())
        self._attribute_name = attribute_name
        self._owner = owner

    def __reduce__(self) -> str:
        return "open"

    def __call__(self, file: Any, mode: Any = "r", *arguments: Any, **keywords: Any) -> Any:
        has_path = isinstance(file, (str, bytes, os.PathLike))
        has_opener = len(arguments) > 5 or keywords.get("opener") is not None
        if has_path and not has_opener and isinstance(mode, str) and "w" in mode:
            # The parent may have named a directory after its ID, for all clones.
            if self._pattern.search(os.path.basename(path := os.fsencode(file))):
                self._claim_file(path)
        return self._open_file(file, mode, *arguments, **keywords)

    def _claim_file(self, path: bytes) -> None:
        """An extended attribute names the first clone of the fork that has written the file."""
        owner = self._owner
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666))
        with contextlib.suppress(OSError):  # The file system can lack such attributes.
            with contextlib.suppress(FileExistsError):
                os.setxattr(path, self._attribute_name, owner, os.XATTR_CREATE)
            owner = os.getxattr(path, self._attribute_name)
            for name in os.listxattr(path):
                if name.startswith(_ATTRIBUTE_PREFIX) and name != self._attribute_name:
                    os.removexattr(path, name)
        if owner != self._owner:
            raise FileExistsError(
                errno.EEXIST,
                f"clone {owner.decode()} has written this file, which is named after the process "
                "ID, and the clones of a parent with other threads all have that ID; use "
                "cluster.member_id or tempfile.mkstemp",
                os.fsdecode(path),
            )
