"""Sends the memory that every Python clone needs with the fork.

A clone touches about 300 scattered pages of the interpreter before fork() has returned, and would
otherwise fetch them at one round trip each. See journal/python-start-latency.md.
"""

import ctypes

from ._library import library
from ._mappings import read_mappings

# Modules, types and their code are allocated first. The program's data follows.
_MAX_HEAP_BYTES = 4 << 20
_MAX_ARENA_BYTES = 8 << 20


def _find_base_ranges() -> list[range]:
    """Returns the addresses of the interpreter's code and static data, and of its first objects."""
    code_address = ctypes.cast(ctypes.pythonapi.Py_Initialize, ctypes.c_void_p).value or 0
    mappings = list(read_mappings())
    interpreter_name = next(entry.name for entry in mappings if code_address in entry.addresses)
    ranges = []
    remaining_arena_bytes = _MAX_ARENA_BYTES
    # The kernel assigns addresses downwards, so this is the order of allocation.
    for addresses, permissions, _, name in reversed(mappings):
        if name == b"[heap]":
            ranges.append(addresses[:_MAX_HEAP_BYTES])
        elif not name:
            if permissions == b"rw-p" and len(addresses) <= remaining_arena_bytes:
                remaining_arena_bytes -= len(addresses)
                ranges.append(addresses)
        elif name == interpreter_name and permissions != b"r--p":  # Constants are rarely read.
            ranges.append(addresses)
    return ranges


# At import, before the program has built its own objects.
_BASE_RANGES = _find_base_ranges()


def prefetch_interpreter() -> None:
    for addresses in _BASE_RANGES:
        library.ff_prefetch_memory(addresses.start, len(addresses))
