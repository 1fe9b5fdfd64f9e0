"""map() and imap() over clones."""

import contextlib
from collections.abc import Callable, Generator, Iterable, Sequence
from functools import partial
from typing import Any, TypeVar

from ._map_fork import ForkRequest
from ._map_job import MapJob
from .hints import take_scratch_views

Item = TypeVar("Item")
Value = TypeVar("Value")

_IMAP_WINDOW_BYTES = 64 << 20


def map_items(
    function: Callable[[Item], Value],
    items: Iterable[Item],
    clone_count: int = 64,
    *,
    initializer: Callable[..., object] | None = None,
    initargs: Iterable[Any] = (),
    min_clone_count: int | None = None,
    max_attempts: int = 0,
    timeout: float | None = None,
    queue_timeout: float | None = None,
    core_count: int = 0,
    memory_mib: int = 0,
    clone_hosts: str = "",
    processes_per_clone: int | None = None,
) -> list[Value]:
    """Returns [function(item) for item in items], computed on at most `clone_count` clones.

    The clones inherit `function`, `items` and everything that they refer to. Only the return values
    are pickled. An item runs again only after a fault. If `function` raises, so does this call,
    with the exception of the first such item. Each process calls `initializer(*initargs)` once,
    before its first item. If that raises, so does this call.

    Each clone keeps `core_count` cores busy, by default all of its host's, with one process for
    each running item. `processes_per_clone` sets a fixed number of processes instead. That number
    is 1 with `memory_mib` and no `core_count`.

    The job waits up to `queue_timeout` seconds for `min_clone_count` hosts, by default without
    limit and for one, and grows to `clone_count`. With `timeout` and no `queue_timeout`, it starts
    as fork() does and does not grow. Each host sets `core_count` and `memory_mib` aside for it.
    """
    request = ForkRequest(
        clone_count, min_clone_count, max_attempts, timeout, queue_timeout, core_count, memory_mib,
        clone_hosts, processes_per_clone, take_scratch_views(),
    )
    initialize = _bind_initializer(initializer, initargs)
    values: list[Value] = []
    job = MapJob(function, _convert_to_sequence(items), initialize, request)
    with contextlib.closing(job.run_with_recovery()) as batches:
        for task_values in batches:
            values += task_values
    # Outside any generator, which would replace a StopIteration.
    if job.failure is not None:
        job.failure.raise_error()
    return values


def imap_items(
    function: Callable[[Item], Value],
    items: Iterable[Item],
    clone_count: int = 64,
    *,
    initializer: Callable[..., object] | None = None,
    initargs: Iterable[Any] = (),
    min_clone_count: int | None = None,
    max_attempts: int = 0,
    timeout: float | None = None,
    queue_timeout: float | None = None,
    core_count: int = 0,
    memory_mib: int = 0,
    clone_hosts: str = "",
    processes_per_clone: int | None = None,
) -> Generator[Value, None, None]:
    """Like map(), but yields the values while the job runs. Closing the generator ends the job."""
    request = ForkRequest(
        clone_count, min_clone_count, max_attempts, timeout, queue_timeout, core_count, memory_mib,
        clone_hosts, processes_per_clone, take_scratch_views(),
    )
    initialize = _bind_initializer(initializer, initargs)

    def generate_values() -> Generator[Any, None, None]:
        job = MapJob(function, _convert_to_sequence(items), initialize, request)
        with contextlib.closing(job.run_once(_IMAP_WINDOW_BYTES)) as batches:
            next(batches, None)
            yield None
            for task_values in batches:
                yield from task_values
        if job.failure is not None:
            job.failure.raise_error()

    values = generate_values()
    next(values)
    return values


def _bind_initializer(
    initializer: Callable[..., object] | None, initargs: Iterable[Any]
) -> Callable[[], object] | None:
    if initializer is None:
        return None
    if not callable(initializer):
        raise TypeError(f"initializer={initializer!r} must be callable")
    return partial(initializer, *initargs)


def _convert_to_sequence(items: Iterable[Item]) -> Sequence[Item]:
    return items if isinstance(items, (list, tuple, range)) else list(items)
