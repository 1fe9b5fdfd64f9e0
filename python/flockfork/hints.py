"""Hints about memory. Each takes a contiguous buffer, such as a NumPy array."""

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


def release_scratch_buffers() -> None:
    """Called after a fork has consumed the marks."""
    _scratch_views.clear()
