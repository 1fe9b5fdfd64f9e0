"""Keeps the clones that have one process ID from overwriting a file that is named after it.

See journal/bugs/kept_process_id_mixes_scratch_files.md.
"""

import contextlib
import errno
import opcode
import os
import re
import stat
import sys
from types import FrameType
from typing import Any

_ATTRIBUTE_PREFIX = "user.flockfork."
# Only the first processes of a PID namespace have smaller IDs, which are common as indexes too.
_MIN_PROCESS_ID = 300
_LOCK_PATTERN = re.compile(rb"(?i)(?<![a-z])(lock|lck)")
# The attribute's name and value. Audit hooks cannot be removed, so a nested clone replaces them.
_claim: tuple[str, bytes] | None = None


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
    # os.open reports no mode, and neither its permissions nor its directory.
    if not isinstance(file, (str, bytes, os.PathLike)) or mode is None or not flags & os.O_TRUNC:
        return
    path = os.fsencode(file)
    # The parent may have named a directory or a lock after its ID, for all clones.
    name = os.path.basename(path)
    if re.search(rb"(?<!\d)%d(?!\d)" % os.getpid(), name) and not _LOCK_PATTERN.search(name):
        if not os.path.isdir(path) and not _may_pass_opener(sys._getframe().f_back):
            _claim_file(path, *_claim)


def _may_pass_opener(caller: FrameType | None) -> bool:
    """The event lacks that argument, with which the file can get other permissions."""
    if caller is None:
        return True
    code = caller.f_code
    has_keyword = any(type(entry) is tuple and "opener" in entry for entry in code.co_consts)
    return has_keyword or opcode.opname[code.co_code[caller.f_lasti]] == "CALL_FUNCTION_EX"


def _claim_file(path: bytes, attribute_name: str, claimant: bytes) -> None:
    """An extended attribute names the first clone of the fork that has written the file."""
    owner = claimant
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666))
        if not os.stat(path).st_mode & stat.S_IWUSR:  # With this umask, only its creator can write.
            os.unlink(path)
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
