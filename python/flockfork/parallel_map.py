"""map() over clones."""

import contextlib
import errno
import gc
import pickle
import traceback
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from ._library import FF_FORK_TEMPORARY
from .cluster import Cluster, fork_with_flags
from .errors import CloneFailedError

Item = TypeVar("Item")
Value = TypeVar("Value")


@dataclass
class _Failure:
    """An exception of the mapped function, on its way to the parent."""

    item_index: int
    traceback_text: str
    pickled_error: bytes | None

    def raise_error(self) -> None:
        cause = CloneFailedError(
            errno.EHOSTDOWN, f"item {self.item_index} failed in a clone:\n{self.traceback_text}"
        )
        if self.pickled_error is None:
            raise cause
        raise pickle.loads(self.pickled_error) from cause


def map_items(
    function: Callable[[Item], Value],
    items: Iterable[Item],
    clone_count: int = 64,
    *,
    min_clone_count: int = 0,
    max_attempts: int = 0,
    timeout: float = 5.0,
) -> list[Value]:
    """Returns [function(item) for item in items], computed on at most `clone_count` clones.

    The clones inherit `function`, `items` and everything that they refer to. Only the return values
    are pickled. If `function` raises, so does this call, with the exception of the first such item.
    A clone that crashes starts its items again. The keyword arguments are those of fork().
    """
    if clone_count < 1:
        raise ValueError(f"clone_count={clone_count} must be at least 1")
    item_list = items if isinstance(items, (list, tuple, range)) else list(items)
    if not item_list:
        return []
    cluster = fork_with_flags(
        min(clone_count, len(item_list)),
        min(min_clone_count, len(item_list)),
        max_attempts,
        timeout,
        FF_FORK_TEMPORARY,
    )
    # Closing deletes the results. A traceback would keep the handle from being garbage-collected.
    with contextlib.closing(cluster):
        with cluster:
            if cluster.is_clone:
                gc.freeze()  # A full collection would fetch every inherited container.
                begin, end = (
                    len(item_list) * index // len(cluster.clone_ids)
                    for index in (cluster.member_id - 1, cluster.member_id)
                )
                cluster.commit_result(_map_slice(function, item_list, range(begin, end)))
        return _read_values(cluster)


def _read_values(cluster: Cluster) -> list[Any]:
    """Returns the values of all clones, or raises the first clone's _Failure."""
    values = []
    for clone_id in cluster.clone_ids:
        outcome = pickle.loads(cluster.read_result(clone_id))
        if isinstance(outcome, _Failure):
            outcome.raise_error()
        values += outcome
    return values


def _map_slice(function: Callable[[Any], object], items: Sequence[Any], indices: range) -> bytes:
    """Returns the pickled list of values, or the pickled _Failure."""
    values = []
    item_index = indices.start
    try:
        for item_index in indices:
            values.append(function(items[item_index]))
        return pickle.dumps(values, pickle.HIGHEST_PROTOCOL)
    except Exception as error:
        return pickle.dumps(_Failure(item_index, traceback.format_exc(), _pickle_error(error)))


def _pickle_error(error: Exception) -> bytes | None:
    """Returns None if `error` does not survive a round trip."""
    try:
        pickled_error = pickle.dumps(error)
        pickle.loads(pickled_error)
    except Exception:
        return None
    return pickled_error
