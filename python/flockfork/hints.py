"""Hints about memory. Each takes a contiguous buffer, such as a NumPy array."""

import ctypes
import functools
from pathlib import Path

from ._buffers import Buffer, borrow_buffer
from ._library import check_result, library

# The library keeps only addresses, so the memory must stay allocated until the next fork.
_scratch_views: list[memoryview] = []


def discard_memory(buffer: Buffer) -> None:
    """Fills `buffer` with zeros without fetching its pages."""
    with borrow_buffer(buffer, is_written=True, is_order_relevant=False) as memory:
        check_result(library.ff_discard_memory(*memory))


def mark_scratch(buffer: Buffer) -> None:
    """Makes `buffer` all zeros in the clones of the next fork. The parent keeps its bytes."""
    with borrow_buffer(buffer, is_written=True, is_order_relevant=False) as memory:
        check_result(library.ff_mark_scratch(*memory))
        _scratch_views.append(memoryview(buffer))


def prefetch_memory(buffer: Buffer) -> None:
    """Starts the transfer of `buffer`: at once in a clone, and otherwise with the next fork."""
    with borrow_buffer(buffer, is_order_relevant=False) as memory:
        check_result(library.ff_prefetch_memory(*memory))


def prefetch_interpreter() -> None:
    """Sends the interpreter's code and static data with the next fork.

    Every clone needs much of it, and would otherwise fetch it at one round trip per page. See
    journal/python-start-latency.md.
    """
    for address, size in _find_interpreter_ranges():
        library.ff_prefetch_memory(address, size)


@functools.cache
def _find_interpreter_ranges() -> list[tuple[int, int]]:
    """Returns the address and size of each mapping of the file that holds the interpreter."""
    function_address = ctypes.cast(ctypes.pythonapi.Py_Initialize, ctypes.c_void_p).value or 0
    ranges_by_path: dict[bytes, list[range]] = {}
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        bounds, *_, path = line.split(maxsplit=5)
        if path.startswith(b"/"):
            start, end = (int(bound, 16) for bound in bounds.split(b"-"))
            ranges_by_path.setdefault(path, []).append(range(start, end))
    for ranges in ranges_by_path.values():
        if any(function_address in addresses for addresses in ranges):
            return [(addresses.start, len(addresses)) for addresses in ranges]
    return []


def release_scratch_buffers() -> None:
    """Called after a fork has consumed the marks."""
    _scratch_views.clear()
