"""Gives each process of a clone its own offsets and locks in the parent's open files.

Children of fork(2) share them, so one item's seek would change the bytes that another item reads.
"""

import contextlib
import fcntl
import os
import stat
from dataclasses import dataclass

_REOPENED_FLAGS = os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK | os.O_DIRECT | os.O_NOATIME


@dataclass
class _OpenFile:
    fds: list[int]  # Duplicates of each other.
    flags: int
    offset: int

    def shares_offset(self, fd: int) -> bool:
        os.lseek(self.fds[0], self.offset + 1, os.SEEK_SET)
        is_shared = os.lseek(fd, 0, os.SEEK_CUR) != self.offset
        os.lseek(self.fds[0], self.offset, os.SEEK_SET)
        return is_shared

    def replace_descriptors(self) -> None:
        new_fd = os.open(f"/proc/self/fd/{self.fds[0]}", self.flags & _REOPENED_FLAGS)
        for fd in self.fds:
            os.dup2(new_fd, fd, os.get_inheritable(fd))
        os.close(new_fd)


class FileOffsets:
    """Created in a clone, before it has other threads or processes."""

    def __init__(self) -> None:
        files_by_key: dict[tuple[int, int, int], list[_OpenFile]] = {}
        for fd in map(int, os.listdir("/proc/self/fd")):
            with contextlib.suppress(OSError):  # `fd` is closed, or has no offset.
                status, offset = os.fstat(fd), os.lseek(fd, 0, os.SEEK_CUR)
                if not stat.S_ISREG(status.st_mode) and not stat.S_ISDIR(status.st_mode):
                    continue
                files = files_by_key.setdefault((status.st_dev, status.st_ino, offset), [])
                if original := next((file for file in files if file.shares_offset(fd)), None):
                    original.fds.append(fd)
                else:
                    files.append(_OpenFile([fd], fcntl.fcntl(fd, fcntl.F_GETFL), offset))
        self._files = [file for files in files_by_key.values() for file in files]

    def reopen_files(self, may_keep_originals: bool) -> None:
        """In a child of the clone. One child at a time may keep a file that it cannot open."""
        for file in self._files:
            try:
                file.replace_descriptors()
            except OSError:
                if not may_keep_originals:
                    raise
            os.lseek(file.fds[0], file.offset, os.SEEK_SET)
