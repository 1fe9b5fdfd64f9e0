"""Detects writes through a mapping, which need not set the timestamps of a file."""

import ctypes
import fcntl
import os
import signal
import struct
import termios

_FS_IOC_FIEMAP = 0xC020660B
# A struct fiemap for the first byte, with FIEMAP_FLAG_SYNC.
_WRITEBACK_REQUEST = struct.pack("2Q4I", 0, 1, 1, 0, 0, 0)
_IN_CLOSE_WRITE = 8
_libc = ctypes.CDLL(None)


def _has_no_writer(fd: int) -> bool:
    """Also false if that is unknown: only the owner and root can take a lease."""
    try:
        fcntl.fcntl(fd, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return False
    return True


def protect_dirty_pages(fd: int) -> None:
    """Makes the next write through any mapping set the timestamps of a file on a disk."""
    if not _has_no_writer(fd):
        fcntl.ioctl(fd, _FS_IOC_FIEMAP, _WRITEBACK_REQUEST)


class WriterMonitor:
    """Its descriptor stays open until the process exits."""

    def __init__(self) -> None:
        self._fd = -1

    def check_no_writer(self, path: bytes) -> None:
        """Raises OSError if `path` may have been open for writing since the first such call."""
        if self._fd < 0:
            self._fd = _libc.inotify_init1(os.O_CLOEXEC)
        with open(path, "rb", buffering=0) as file:
            # The kernel queues a writer's event before it grants a lease.
            if (
                _libc.inotify_add_watch(self._fd, path, _IN_CLOSE_WRITE) < 0
                or not _has_no_writer(file.fileno())
                or any(fcntl.ioctl(self._fd, termios.FIONREAD, bytes(4)))
            ):
                name = os.fsdecode(os.path.realpath(path))
                raise OSError(f"{name} has over 256 MiB on tmpfs, and may have had a writer")
