"""Detects writes that leave the size and the modification time of a file unchanged."""

import contextlib
import ctypes
import fcntl
import os
import signal
import struct
import termios
from collections import defaultdict

_FS_IOC_FIEMAP = 0xC020660B
# A struct fiemap for the first byte, with FIEMAP_FLAG_SYNC.
_WRITEBACK_REQUEST = struct.pack("2Q4I", 0, 1, 1, 0, 0, 0)
_IN_MODIFY = 2
_IN_ATTRIB = 4
_IN_CLOSE_WRITE = 8
_IN_MOVE_SELF = 0x800
_EVENT_FORMAT = "iI8x"  # A struct inotify_event without a name: its watch and its mask.
_OVERFLOW_WATCH = -1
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


class ChangeTimeMonitor:
    """Tells a rewrite that restores the modification time from a rename, link or chmod.

    Its descriptor stays open until the process exits.
    """

    def __init__(self) -> None:
        self._fd = _libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK)
        # The watch, or -1, and the first st_ctime_ns, by device and inode number.
        self._files: dict[tuple[int, int], tuple[int, int]] = {}
        self._masks_by_watch: dict[int, int] = defaultdict(int)

    def is_rewritten(self, path: bytes, status: os.stat_result) -> bool:
        """True if st_ctime has changed since the first call for this file, unless local events that
        are no writes explain that."""
        key = status.st_dev, status.st_ino
        if key not in self._files:
            mask = _IN_MODIFY | _IN_ATTRIB | _IN_CLOSE_WRITE | _IN_MOVE_SELF
            watch = _libc.inotify_add_watch(self._fd, path, mask)
            self._files[key] = watch, status.st_ctime_ns
        watch, change_time_ns = self._files[key]
        if status.st_ctime_ns == change_time_ns:
            return False
        if self.may_be_written(status, write_mask=_IN_MODIFY):
            return True
        return not self._masks_by_watch[watch] & (_IN_ATTRIB | _IN_MOVE_SELF)

    def may_be_written(
        self, status: os.stat_result, write_mask: int = _IN_MODIFY | _IN_CLOSE_WRITE
    ) -> bool:
        """Whether a local process may have written the file since the first is_rewritten. A write
        through a mapping shows only when its writer closes the file."""
        with contextlib.suppress(OSError):  # No event remains.
            while events := os.read(self._fd, 4096):
                for watch, mask in struct.iter_unpack(_EVENT_FORMAT, events):
                    self._masks_by_watch[watch] |= mask
        watch, _ = self._files.get((status.st_dev, status.st_ino), (-1, 0))
        masks = self._masks_by_watch
        return watch < 0 or bool(masks[_OVERFLOW_WATCH] or masks[watch] & write_mask)
