"""Hints about memory. Each takes a contiguous buffer, such as a NumPy array."""

import contextlib
import errno
from collections import deque

from ._buffers import Buffer, borrow_buffer
from ._library import check_result, library
from .errors import create_error

_MAX_SCRATCH_COUNT = 65536
_scratch_views: deque[memoryview] = deque()


def discard_memory(buffer: Buffer) -> None:
    """Fills `buffer` with zeros without fetching its pages."""
    with borrow_buffer(buffer, is_written=True, is_order_relevant=False) as memory:
        check_result(library.ff_discard_memory(*memory))


def mark_scratch(buffer: Buffer) -> None:
    """Makes `buffer` all zeros in the clones of the next fork. The parent keeps its bytes."""
    if len(_scratch_views) >= _MAX_SCRATCH_COUNT:
        raise create_error(errno.E2BIG, f"a fork takes at most {_MAX_SCRATCH_COUNT} scratch marks")
    with borrow_buffer(buffer, is_written=True, is_order_relevant=False):
        _scratch_views.append(memoryview(buffer))


def prefetch_memory(buffer: Buffer) -> None:
    """Starts the transfer of `buffer`: at once in a clone, and otherwise with the next fork."""
    with borrow_buffer(buffer, is_order_relevant=False) as memory:
        check_result(library.ff_prefetch_memory(*memory))


def take_scratch_views() -> list[memoryview]:
    """Consumes the marks. Call it first, so that even a rejected call leaves none behind."""
    views = []
    with contextlib.suppress(IndexError):
        while True:
            views.append(_scratch_views.popleft())
    return views


def apply_scratch_marks(views: list[memoryview]) -> None:
    """The library keeps only addresses, so `views` must stay alive until the fork."""
    for view in views:
        with borrow_buffer(view, is_order_relevant=False) as memory:
            check_result(library.ff_mark_scratch(*memory))
