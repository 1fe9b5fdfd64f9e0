"""What fork(2) does not freeze: descriptors, the contents of files, and shared memory."""

import contextlib
import ctypes
import errno
import fcntl
import hashlib
import mmap
import os
import stat
from collections.abc import Iterator
from pathlib import Path

from ._mappings import MemoryMapping, read_mappings
from ._moved_offsets import revoke_descriptor
from ._write_detection import ChangeTimeMonitor, WriterMonitor, protect_dirty_pages
from .errors import create_error

FileOffsets = dict[tuple[int, int], int]  # By descriptor and inode number.

_MAX_HASHED_BYTES = 256 << 20
_MAX_COPIED_BYTES = 64 << 20
_read_residency = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p)(
    ("mincore", ctypes.CDLL(None))
)


def list_descriptors() -> Iterator[tuple[int, os.stat_result, int]]:
    """Yields each descriptor with its file's status and its flags."""
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # That of the listing is closed.
            yield fd, os.fstat(fd), fcntl.fcntl(fd, fcntl.F_GETFL)


def is_standard_output(fd: int) -> bool:
    for standard_fd in (1, 2):
        with contextlib.suppress(OSError):
            if os.path.sameopenfile(fd, standard_fd):
                return True
    return False


def _is_input_file(fd: int, status: os.stat_result, flags: int) -> bool:
    is_readable = not flags & (os.O_WRONLY | os.O_APPEND | os.O_PATH)
    return stat.S_ISREG(status.st_mode) and is_readable and not is_standard_output(fd)


def read_file_offsets() -> FileOffsets:
    offsets = {}
    for fd, status, flags in list_descriptors():
        with contextlib.suppress(OSError):  # Another thread has closed it.
            if _is_input_file(fd, status, flags):
                offsets[fd, status.st_ino] = os.lseek(fd, 0, os.SEEK_CUR)
    return offsets


def _reopen_file(fd: int, source_fd: int, flags: int) -> None:
    """Gives `fd` a new description of the file of `source_fd`, and keeps its offset."""
    offset = os.lseek(fd, 0, os.SEEK_CUR)
    new_fd = os.open(f"/proc/self/fd/{source_fd}", flags & ~(os.O_NOFOLLOW | os.O_TMPFILE))
    os.lseek(new_fd, offset, os.SEEK_SET)
    os.dup2(new_fd, fd, os.get_inheritable(fd))
    os.close(new_fd)


def unshare_descriptors(kept_fd: int) -> None:
    """In a child: makes its file offsets private, and lets the peers of the parent's pipes and
    sockets see when the parent closes them. Transfers on those fail in a clone in any case, as do
    writes to files, whose locks must end with the parent's descriptors."""
    descriptors = list(list_descriptors())
    placeholder_fd, _ = os.pipe()
    for fd, status, flags in descriptors:
        if _is_input_file(fd, status, flags):
            with contextlib.suppress(OSError):  # SharedState then detects a changed offset.
                _reopen_file(fd, fd, flags)
        elif stat.S_IFMT(status.st_mode) in (stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFREG):
            if fd != kept_fd and not is_standard_output(fd) and not flags & os.O_PATH:
                is_log = stat.S_ISREG(status.st_mode) and flags & os.O_APPEND
                os.dup2(2 if is_log else placeholder_fd, fd, os.get_inheritable(fd))


def _is_in_memory(mapping: MemoryMapping) -> bool:
    return mapping.name.startswith((b"/dev/shm/", b"/dev/zero", b"/memfd:", b"/SYSV"))


def _is_shared_memory(mapping: MemoryMapping) -> bool:
    """A write to it can leave the timestamps of its file unchanged."""
    lacks_timestamps = _is_in_memory(mapping) or mapping.name.endswith(b" (deleted)")
    return mapping.permissions.endswith(b"s") and (lacks_timestamps or b"w" in mapping.permissions)


def _hash_memory(mapping: MemoryMapping) -> bytes:
    """Skips the holes of a file in memory, since a read would allocate them."""
    addresses = mapping.addresses[:: mmap.PAGESIZE]
    residency = ctypes.create_string_buffer(b"\1" * len(addresses))
    if _is_in_memory(mapping):
        _read_residency(addresses.start, len(mapping.addresses), residency)
    digest, zeros = hashlib.sha256(), bytes(mmap.PAGESIZE)
    with open("/proc/self/mem", "rb", buffering=0) as memory:
        for address, flags in zip(addresses, residency.raw):
            if flags & 1 and (page := os.pread(memory.fileno(), mmap.PAGESIZE, address)) != zeros:
                digest.update(b"%x " % address + page)
    return digest.digest()


def _list_tmpfs_devices() -> set[int]:
    mounts = Path("/proc/self/mountinfo").read_bytes().splitlines()
    numbers = (mount.split()[2].split(b":") for mount in mounts if b" - tmpfs " in mount)
    return {os.makedev(int(major), int(minor)) for major, minor in numbers}


def _is_too_large_to_hash(status: os.stat_result, hashed_devices: set[int]) -> bool:
    return status.st_dev in hashed_devices and status.st_size > _MAX_HASHED_BYTES


def _read_mapped_status(mapping: MemoryMapping) -> os.stat_result | None:
    """Returns None unless the name of `mapping` leads to its regular file."""
    with contextlib.suppress(OSError):
        status = os.stat(mapping.name)
        if status.st_ino == mapping.inode and stat.S_ISREG(status.st_mode):
            return status
    return None


def _follow_rename(mapping: MemoryMapping) -> MemoryMapping:
    if _read_mapped_status(mapping) is not None:
        return mapping
    address = mapping.addresses.start
    return next((entry for entry in read_mappings() if address in entry.addresses), mapping)


class SharedState:
    """Records the state that clones can read and that another process can change."""

    def __init__(self) -> None:
        self._names_by_fd = {
            entry[0]: f"the file of descriptor {entry[0]}"
            for entry in list_descriptors()
            if _is_input_file(*entry)
        }
        self._mappings = [
            mapping
            for mapping in read_mappings()
            if mapping.name.startswith(b"/") and not mapping.is_semaphore
        ]
        self._writer_monitor = WriterMonitor()
        self._change_time_monitor = ChangeTimeMonitor()
        self._mapped_files = [
            (mapping, status)
            for mapping in {(entry.name, entry.inode): entry for entry in self._mappings}.values()
            if (status := _read_mapped_status(mapping)) is not None
        ]
        self._error: OSError | None = None
        try:
            self._versions = dict(self._read_versions())
        except OSError as error:
            self._error = error

    def revoke_moved_files(self, initial_offsets: FileOffsets) -> None:
        """Call it after unshare_descriptors, with the parent's offsets from before the fork(2)."""
        mapped_inodes = {mapping.inode for mapping in self._mappings}
        for (fd, inode), offset in read_file_offsets().items():
            if fd in self._names_by_fd and offset != initial_offsets.get((fd, inode), 0):
                if inode in mapped_inodes:  # Only a descriptor may be able to check that file.
                    self._names_by_fd[os.dup(fd)] = self._names_by_fd[fd]
                del self._names_by_fd[fd]
                revoke_descriptor(fd)

    def copy_writable_files(self) -> None:
        """Replaces small files that are open for writing, and still unchanged, with copies."""
        if self._error is not None:
            return
        remaining_bytes = _MAX_COPIED_BYTES
        # A mapping would still show the original, which only its descriptor may be able to check.
        mapped_inodes = {mapping.inode for mapping in self._mappings}
        fds = [fd for fd in self._names_by_fd if os.fstat(fd).st_ino not in mapped_inodes]
        for size, fd in sorted((os.fstat(fd).st_size, fd) for fd in fds):
            if size > remaining_bytes or not fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_RDWR:
                continue
            remaining_bytes -= size
            with contextlib.suppress(OSError), open(os.memfd_create("flockfork"), "wb") as copy:
                copied_bytes = copy.write(os.pread(fd, size, 0))
                copy.flush()
                status = os.fstat(fd)
                os.utime(copy.fileno(), ns=(status.st_atime_ns, status.st_mtime_ns))
                name, version = self._read_descriptor_version(fd, _list_tmpfs_devices())
                if copied_bytes == size and version == self._versions[name]:
                    _reopen_file(fd, copy.fileno(), os.O_RDONLY)
                    del self._names_by_fd[fd]

    def check_unchanged(self) -> None:
        """Raises a FlockforkError with ESTALE unless the state is the recorded one."""
        try:
            if self._error is not None:
                raise self._error
            for name, version in self._read_versions():
                if self._versions.get(name) != version:
                    raise OSError(f"{name} has changed since the call")
        except OSError as error:
            raise create_error(errno.ESTALE, f"the job cannot fork again: {error}") from None

    def _read_file_version(
        self, path: bytes, status: os.stat_result, hashed_devices: set[int]
    ) -> object:
        digest = hashlib.sha256()
        is_rewritten = self._change_time_monitor.is_rewritten(path, status)
        if _is_too_large_to_hash(status, hashed_devices):
            self._writer_monitor.check_no_writer(path)
        else:
            with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                if status.st_dev in hashed_devices:
                    while chunk := file.read(1 << 20):
                        digest.update(chunk)
                else:
                    protect_dirty_pages(file.fileno())
        return status.st_size, status.st_mtime_ns, digest.digest(), is_rewritten

    def _read_descriptor_version(self, fd: int, hashed_devices: set[int]) -> tuple[str, object]:
        version = self._read_file_version(b"/proc/self/fd/%d" % fd, os.fstat(fd), hashed_devices)
        return self._names_by_fd[fd], (version, os.lseek(fd, 0, os.SEEK_CUR))

    def _read_versions(self) -> Iterator[tuple[str, object]]:
        tmpfs_devices = _list_tmpfs_devices()  # No write through a mapping sets timestamps there.
        for fd in self._names_by_fd:
            yield self._read_descriptor_version(fd, tmpfs_devices)
        code_paths = {mapping.name for mapping in self._mappings if b"x" in mapping.permissions}
        monitored_files = set()
        for first_mapping, first_status in self._mapped_files:
            path = first_mapping.name
            name = f"the file {os.fsdecode(path)}"
            mapping = _follow_rename(first_mapping)
            if (status := _read_mapped_status(mapping)) is None:
                # A mapping keeps the bytes that its file had when it was removed or replaced.
                if self._change_time_monitor.may_be_written(first_status):
                    yield name, None
                continue
            devices = set() if path in code_paths else tmpfs_devices
            yield name, self._read_file_version(mapping.name, status, devices)
            if _is_too_large_to_hash(status, devices):
                monitored_files.add((path, status.st_ino))
        shared_mappings = [
            mapping
            for mapping in filter(_is_shared_memory, self._mappings)
            if (mapping.name, mapping.inode) not in monitored_files
        ]
        if sum(len(mapping.addresses) for mapping in shared_mappings) > _MAX_HASHED_BYTES:
            raise OSError("the parent has over 256 MiB of shared memory, which may have changed")
        for mapping in shared_mappings:
            name = f"the shared memory {os.fsdecode(mapping.name)} at {mapping.addresses.start:#x}"
            yield name, _hash_memory(mapping)
