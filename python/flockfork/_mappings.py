"""The memory mappings of this process."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class MemoryMapping(NamedTuple):
    addresses: range
    permissions: bytes
    inode: int
    name: bytes

    @property
    def is_semaphore(self) -> bool:
        return self.name.startswith(b"/dev/shm/sem.")


def read_mappings() -> Iterator[MemoryMapping]:
    for line in Path("/proc/self/maps").read_bytes().split(b"\n")[:-1]:
        bounds, permissions, _, _, inode, *name = line.split(maxsplit=5)
        start, end = (int(bound, 16) for bound in bounds.split(b"-"))
        yield MemoryMapping(range(start, end), permissions, int(inode), b"".join(name))
