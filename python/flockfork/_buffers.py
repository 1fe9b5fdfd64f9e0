"""Addresses of objects that implement the buffer protocol, read-only ones included."""

import contextlib
import ctypes
from collections.abc import Iterator
from typing import Any

# bytes, bytearray, memoryview, mmap, a NumPy array and so on. Python 3.11 has no type for these.
Buffer = Any

_PYBUF_WRITABLE = 0x01
_PYBUF_ANY_CONTIGUOUS = 0x98
_PYBUF_C_CONTIGUOUS = 0x38
_PYBUF_READ = 0x100

_create_memoryview = ctypes.PYFUNCTYPE(
    ctypes.py_object, ctypes.c_void_p, ctypes.c_ssize_t, ctypes.c_int
)(("PyMemoryView_FromMemory", ctypes.pythonapi))


class _BufferView(ctypes.Structure):
    """Py_buffer of the stable ABI."""

    _fields_ = [
        ("address", ctypes.c_void_p),
        ("owner", ctypes.c_void_p),
        ("size_bytes", ctypes.c_ssize_t),
        ("unused_fields", ctypes.c_void_p * 7),
    ]


@contextlib.contextmanager
def borrow_buffer(
    buffer: Buffer, *, is_written: bool = False, is_order_relevant: bool = True
) -> Iterator[tuple[int, int]]:
    """Yields the address and the size in bytes of `buffer`, which must be contiguous."""
    flags = _PYBUF_C_CONTIGUOUS if is_order_relevant else _PYBUF_ANY_CONTIGUOUS
    flags |= _PYBUF_WRITABLE if is_written else 0
    view = _BufferView()
    ctypes.pythonapi.PyObject_GetBuffer(ctypes.py_object(buffer), ctypes.byref(view), flags)
    try:
        yield view.address or 0, view.size_bytes
    finally:
        ctypes.pythonapi.PyBuffer_Release(ctypes.byref(view))


def view_memory(address: int, size_bytes: int) -> Buffer:
    """Returns a read-only memoryview, which is valid only as long as the memory is."""
    return _create_memoryview(address, size_bytes, _PYBUF_READ)
