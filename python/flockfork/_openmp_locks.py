"""Keeps the parent's OpenMP locks usable in the clones of map().

In LLVM's runtime an omp_lock_t is an index into a table. The runtime's fork handler empties that
table, but libraries such as OpenBLAS keep their indexes, and so does the runtime's own free list.
See journal/bugs/python_map_crashes_after_openmp_blas.md.
"""

import contextlib
import ctypes
import os
import re

from ._mappings import read_mappings

# conda-forge installs libomp as libgomp too. Python packages bring copies with a suffix.
_RUNTIME_PATTERN = re.compile(rb"/lib[gi]?omp5?[-.][^/]*$")
# This many locks in a row with a new highest index show that the free list is empty.
_NEW_LOCK_COUNT = 1024

# By path. A clone's mappings have other names, so its own map() uses these too.
_runtimes: dict[bytes, ctypes.CDLL] = {}
_highest_values: dict[bytes, int] = {}


def _find_runtimes() -> None:
    paths = set(filter(_RUNTIME_PATTERN.search, {mapping.name for mapping in read_mappings()}))
    for path in paths - set(_runtimes):
        with contextlib.suppress(OSError):  # The file is deleted, or is not a loaded library.
            runtime = ctypes.CDLL(os.fsdecode(path), os.RTLD_NOLOAD)
            if hasattr(runtime, "__kmpc_init_lock"):
                _runtimes[path] = runtime


def _create_lock(runtime: ctypes.CDLL) -> int:
    lock = ctypes.c_uint64()
    runtime.omp_init_lock(ctypes.byref(lock))
    return lock.value


def empty_free_lists() -> None:
    """In the parent. It keeps these locks, since another thread's fork can follow at any time."""
    _find_runtimes()
    for path, runtime in list(_runtimes.items()):
        remaining_count = required_count = 1 if path in _highest_values else _NEW_LOCK_COUNT
        highest_value, previous_value = _highest_values.get(path, 0), -1
        # The values of a KMP_LOCK_KIND without a table are all equal, or are addresses.
        while remaining_count > 0 and previous_value != (value := _create_lock(runtime)) < 1 << 32:
            remaining_count = remaining_count - 1 if value > highest_value else required_count
            highest_value, previous_value = max(highest_value, value), value
        _highest_values[path] = max(highest_value, _highest_values.get(path, 0))


def recreate_locks() -> None:
    """In a clone. Gives each index that the parent has used a new, unlocked lock."""
    for path, highest_value in _highest_values.items():
        previous_value = -1
        while previous_value < (value := _create_lock(_runtimes[path])) < highest_value:
            previous_value = value
