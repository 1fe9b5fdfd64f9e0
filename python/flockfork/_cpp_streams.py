"""Finds the std::ofstream and std::fstream objects of libstdc++, which keeps no list of them.

Each has a FILE whose buffer it never uses. See
journal/bugs/python_map_loses_write_in_extension_buffer.md.
"""

import contextlib
import ctypes
import mmap
import os
import struct
from collections.abc import Iterator

from ._mappings import read_mappings

_MAX_SEARCHED_BYTES = 256 << 20
_MAX_DISTANCE_BYTES = 16 << 20
_VIRTUAL_TABLE_NAME = "_ZTVSt13basic_filebufIcSt11char_traitsIcEE"
_CHUNK_BYTES = 1 << 20
# Offsets in std::filebuf: of its FILE, of pbase and pptr, and of the enclosing stream's state.
_FILE_OFFSET = 104
_PUT_AREA_OFFSET = 32
_STREAM_STATE_OFFSET = 272
_BADBIT = 1
# The offset of the std::filebuf in each class, by the start of the name in its type_info.
_BUFFER_OFFSETS = {b"St14basic_ofstreamI": 8, b"St13basic_fstreamI": 24}


def _has_type(memory_fd: int, address: int, name: bytes) -> bool:
    with contextlib.suppress(OSError, OverflowError, struct.error):
        for offset in (0, -8, 8):  # To the virtual table, the type_info and its name.
            (address,) = struct.unpack("P", os.pread(memory_fd, 8, address + offset))
        return os.pread(memory_fd, len(name), address) == name
    return False


def _list_searched_ranges(c_streams: list[int]) -> Iterator[range]:
    """A stream is in a small mapping, such as static data, or was allocated near its FILE."""
    ranges = [entry.addresses for entry in read_mappings() if entry.permissions == b"rw-p"]
    for addresses in sorted(ranges, key=len):
        centers = [stream for stream in c_streams if stream in addresses]
        if len(addresses) <= _MAX_DISTANCE_BYTES:
            centers = [addresses.start]
        for start in addresses[::_CHUNK_BYTES] if centers else ():
            if any(abs(start - center) <= _MAX_DISTANCE_BYTES for center in centers):
                yield range(start, min(start + _CHUNK_BYTES, addresses.stop))


def _find_pointers(memory_fd: int, ranges: Iterator[range], target: int) -> Iterator[int]:
    searched_bytes = 0
    chunk = mmap.mmap(-1, _CHUNK_BYTES)  # Shared, so that the search does not find its own copies.
    for addresses in ranges:
        if (searched_bytes := searched_bytes + len(addresses)) > _MAX_SEARCHED_BYTES:
            return
        size = os.preadv(memory_fd, [memoryview(chunk)[: len(addresses)]], addresses.start)
        offset = -1
        while (offset := chunk.find(struct.pack("P", target), offset + 1, size)) >= 0:
            yield addresses.start + offset


def find_stream_buffers(c_streams: list[int]) -> dict[int, int]:
    """Maps each entry of `c_streams` that belongs to a std::filebuf to the address of that."""
    buffers: dict[int, int] = {}
    if not c_streams:
        return buffers
    with contextlib.suppress(OSError), open("/proc/self/mem", "rb", buffering=0) as memory:
        fd, cpp_library = memory.fileno(), ctypes.CDLL("libstdc++.so.6", os.RTLD_NOLOAD)
        table_address = ctypes.addressof(ctypes.c_char.in_dll(cpp_library, _VIRTUAL_TABLE_NAME))
        for address in _find_pointers(fd, _list_searched_ranges(c_streams), table_address + 16):
            if any(_has_type(fd, address - size, name) for name, size in _BUFFER_OFFSETS.items()):
                buffers[ctypes.c_size_t.from_address(address + _FILE_OFFSET).value] = address
    return buffers


def read_buffer_state(address: int) -> tuple[int, int]:
    """Returns the number of pending bytes, and whether a write has failed."""
    begin, end = (ctypes.c_size_t * 2).from_address(address + _PUT_AREA_OFFSET)
    return end - begin, ctypes.c_int.from_address(address + _STREAM_STATE_OFFSET).value & _BADBIT
