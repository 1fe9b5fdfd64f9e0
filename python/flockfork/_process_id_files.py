"""Keeps the clones that have one process ID from overwriting a file that is named after it.

See journal/bugs/kept_process_id_mixes_scratch_files.md.
"""

import contextlib
import errno
import os
import re
import stat
import sys
import threading
from collections.abc import Iterator
from types import FrameType
from typing import Any

_ATTRIBUTE_PREFIX = "user.flockfork."
# Only the first processes of a PID namespace have smaller IDs, which are common as indexes too.
_MIN_PROCESS_ID = 300
_LOCK_PATTERN = re.compile(rb"(?i)(?<![a-z])(lock|lck)")
# The attribute's name and value. Audit hooks cannot be removed, so a nested clone replaces them.
_claim: tuple[str, bytes] | None = None
_thread_state = threading.local()


def guard_process_id_files(fork_id: str, clone_id: int) -> None:
    """In a clone that has kept the process ID."""
    global _claim
    if os.getpid() < _MIN_PROCESS_ID:
        return
    has_hook = _claim is not None
    _claim = _ATTRIBUTE_PREFIX + fork_id, b"%d" % clone_id
    if not has_hook:
        sys.addaudithook(_check_open)


def _check_open(event: str, arguments: tuple[Any, ...]) -> None:
    if event != "open" or len(arguments) != 3 or _claim is None:
        return
    file, mode, flags = arguments
    creation = vars(_thread_state).pop("creation", None)
    caller = sys._getframe().f_back
    if not isinstance(file, (str, bytes, os.PathLike)) or caller is None:
        return
    path = os.fsencode(file)
    if mode is None:  # os.open, which reports neither its permissions nor its directory.
        # The opener of the previous event must create the file itself, with its permissions.
        if flags & os.O_CREAT and creation in ((path, call) for call in _list_calls(caller)):
            with contextlib.suppress(OSError):
                if os.path.getsize(path) == 0 and not _is_open(path):
                    os.unlink(path)
    elif flags & os.O_TRUNC and _is_named_after_process_id(path) and not os.path.isdir(path):
        is_created = _create_file(path)
        _claim_file(path, *_claim)
        if is_created:
            _thread_state.creation = path, next(_list_calls(caller))


def _list_calls(frame: FrameType | None) -> Iterator[tuple[int, ...]]:
    """Identifies each call in progress, without a reference that would keep its variables alive."""
    while frame is not None:
        yield id(frame), id(frame.f_code), frame.f_lasti
        frame = frame.f_back


def _is_open(path: bytes) -> bool:
    """One call site can make an open without an opener, and then an unrelated os.open."""
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.path.samefile(f"/proc/self/fd/{name}", path):
                return True
    return False


def _is_named_after_process_id(path: bytes) -> bool:
    """The parent may have named a directory or a lock after its ID, for all clones."""
    name = os.path.basename(path)
    has_id = re.search(rb"(?<!\d)%d(?!\d)" % os.getpid(), name) is not None
    return has_id and _LOCK_PATTERN.search(name) is None


def _create_file(path: bytes) -> bool:
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666))
        if os.stat(path).st_mode & stat.S_IWUSR:
            return True
        os.unlink(path)  # With this umask, only the call that creates it can write to it.
    return False


def _claim_file(path: bytes, attribute_name: str, claimant: bytes) -> None:
    """An extended attribute names the first clone of the fork that has written the file."""
    owner = claimant
    with contextlib.suppress(OSError):  # The file system can lack such attributes.
        with contextlib.suppress(FileExistsError):
            os.setxattr(path, attribute_name, claimant, os.XATTR_CREATE)
        owner = os.getxattr(path, attribute_name)
        for name in os.listxattr(path):
            if name.startswith(_ATTRIBUTE_PREFIX) and name != attribute_name:
                os.removexattr(path, name)
    if owner != claimant:
        raise FileExistsError(
            errno.EEXIST,
            f"clone {owner.decode()} has written this file, which is named after the process ID, "
            "and the clones of a parent with other threads all have that ID; use "
            "cluster.member_id or tempfile.mkstemp",
            os.fsdecode(path),
        )
