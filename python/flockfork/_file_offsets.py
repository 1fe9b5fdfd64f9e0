"""Gives each process of a clone its own offsets in the parent's input files.

Children of fork(2) share them, so one item's seek would change the bytes that another item reads.
"""

import contextlib
import fcntl
import os
import stat
from dataclasses import dataclass


@dataclass
class _OpenFile:
    fds: list[int]  # Duplicates of each other.
    flags: int
    offset: int

    def open_again(self) -> int:
        return os.open(f"/proc/self/fd/{self.fds[0]}", self.flags & ~os.O_NOFOLLOW)

    def shares_offset(self, fd: int) -> bool:
        os.lseek(self.fds[0], self.offset + 1, os.SEEK_SET)
        is_shared = os.lseek(fd, 0, os.SEEK_CUR) != self.offset
        os.lseek(self.fds[0], self.offset, os.SEEK_SET)
        return is_shared


class FileOffsets:
    """Created in a clone, before it has other threads or processes."""

    def __init__(self) -> None:
        files_by_key: dict[tuple[int, int, int], list[_OpenFile]] = {}
        for fd in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError):  # `fd` is closed, or has no offset.
                status, flags = os.fstat(fd), fcntl.fcntl(fd, fcntl.F_GETFL)
                has_offset = stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)
                if not has_offset or flags & os.O_ACCMODE != os.O_RDONLY:
                    continue
                offset = os.lseek(fd, 0, os.SEEK_CUR)
                files = files_by_key.setdefault((status.st_dev, status.st_ino, offset), [])
                if original := next((file for file in files if file.shares_offset(fd)), None):
                    original.fds.append(fd)
                else:
                    files.append(_OpenFile([fd], flags, offset))
        self._files = [file for files in files_by_key.values() for file in files]

    def can_reopen_files(self) -> bool:
        try:
            for file in self._files:
                os.close(file.open_again())
        except OSError:
            return False
        return True

    def reopen_files(self) -> None:
        """In a child of the clone."""
        for file in self._files:
            new_fd = file.open_again()
            os.lseek(new_fd, file.offset, os.SEEK_SET)
            for fd in file.fds:
                os.dup2(new_fd, fd, os.get_inheritable(fd))
            os.close(new_fd)
