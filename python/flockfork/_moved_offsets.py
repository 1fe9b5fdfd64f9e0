"""Files whose offset another thread of the parent has moved during the capture.

A clone has an O_PATH descriptor in place of each, which fails all I/O. So it has for a large file
that is open for writing.
"""

import contextlib
import errno
import fcntl
import io
import os
from typing import Any, NoReturn

_REFUSED_METHOD_NAMES = "fileno read readall readinto seek tell truncate write".split()


def revoke_descriptor(fd: int) -> None:
    """Makes the daemon capture `fd` as OpenFile.REVOKED_FILE of proto/descriptor.proto."""
    with open(os.memfd_create("flockfork"), "wb") as placeholder:
        placeholder.truncate(os.fstat(fd).st_size)
        new_fd = os.open(f"/proc/self/fd/{placeholder.fileno()}", os.O_PATH)
    os.dup2(new_fd, fd, os.get_inheritable(fd))
    os.close(new_fd)


def is_revoked(fd: int) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return bool(fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_PATH)
    return False


def revoke_file_objects(files: list[Any]) -> None:
    """Makes each use of `files` raise an error that names the cause. Their buffers are empty."""
    for raw in files:
        if isinstance(raw, io.RawIOBase):
            _refuse_methods(raw)
    for buffer in files:
        if isinstance(buffer, io.BufferedRandom):
            # With a full buffer, every write reaches the raw file at once.
            io.BufferedRandom.__init__(buffer, buffer.raw, 1)
            with contextlib.suppress(OSError):
                io.BufferedRandom.write(buffer, b"\0")


def _refuse_methods(raw: io.RawIOBase) -> None:
    def refuse_call(*_: object) -> NoReturn:
        message = (
            "another thread of the parent moved the offset during the capture, or the file is open"
            " for writing and exceeds 256 MiB; open the file in the item or in the initializer"
        )
        raise OSError(errno.EBADF, message, getattr(raw, "name", None))

    vars(raw).update(dict.fromkeys(_REFUSED_METHOD_NAMES, refuse_call))
