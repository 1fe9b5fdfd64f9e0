"""Keeps the parent's OpenMP locks usable in the clones of map().

In LLVM's runtime an omp_lock_t is an index into a table. The runtime's fork handler empties that
table, but libraries such as OpenBLAS keep their indexes, and so does the runtime's own free list.
See journal/bugs/python_map_crashes_after_openmp_blas.md.
"""

import contextlib
import ctypes
import os
import re
from collections.abc import Iterator

from ._mappings import read_mappings

# conda-forge installs libomp as libgomp too. Python packages bring copies with a suffix.
_RUNTIME_PATTERN = re.compile(rb"/lib[gi]?omp5?[-.][^/]*$")
_MAX_FREE_LOCK_COUNT = 1024


def _list_runtimes() -> Iterator[ctypes.CDLL]:
    for path in filter(_RUNTIME_PATTERN.search, {mapping.name for mapping in read_mappings()}):
        with contextlib.suppress(OSError):  # The file is deleted, or is not a loaded library.
            runtime = ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD)
            if hasattr(runtime, "__kmpc_init_lock"):
                yield runtime


def _create_lock(runtime: ctypes.CDLL) -> ctypes.c_uint64:
    lock = ctypes.c_uint64()
    runtime.omp_init_lock(ctypes.byref(lock))
    return lock


class OpenMpLocks:
    """Created in the parent, whose free lists then stay empty until release_locks."""

    def __init__(self) -> None:
        self._runtimes = [
            (runtime, [_create_lock(runtime) for _ in range(_MAX_FREE_LOCK_COUNT)])
            for runtime in _list_runtimes()
        ]

    def release_locks(self) -> None:
        for runtime, locks in self._runtimes:
            for lock in locks:
                runtime.omp_destroy_lock(ctypes.byref(lock))
        self._runtimes = []

    def recreate_locks(self) -> None:
        """After the last fork. Gives each index that the parent has used a new, unlocked lock."""
        for runtime, locks in self._runtimes:
            last_value = max(lock.value for lock in locks)
            previous_value = -1
            # The values of a KMP_LOCK_KIND without a table do not increase.
            while previous_value < (value := _create_lock(runtime).value) < last_value < 1 << 32:
                previous_value = value
