"""Forks the Python process, with all its memory, onto other hosts. See docs/python.md."""

from .cluster import Cluster, Member, MemberState, fork, register_clone_hook
from .errors import (
    CloneFailedError,
    FlockforkError,
    FlockforkTimeoutError,
    NoResultError,
    TooFewHostsError,
    UnsupportedStateError,
)
from .hints import discard_memory, mark_scratch, prefetch_memory
from .parallel_map import imap_items as imap
from .parallel_map import map_items as map

__all__ = [
    "CloneFailedError",
    "Cluster",
    "FlockforkError",
    "FlockforkTimeoutError",
    "Member",
    "MemberState",
    "NoResultError",
    "TooFewHostsError",
    "UnsupportedStateError",
    "discard_memory",
    "fork",
    "imap",
    "map",
    "mark_scratch",
    "prefetch_memory",
    "register_clone_hook",
]
