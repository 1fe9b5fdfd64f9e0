"""Runs the hooks of os.register_at_fork in a clone with a new process ID, and reseeds the standard
library's random generators in any other clone.

See journal/fork-detection.md.
"""

import contextlib
import gc
import os
import random
import sys
import tempfile
import traceback
from collections.abc import Callable, Iterator
from functools import partial

Hook = Callable[[], object]


@contextlib.contextmanager
def unfreeze_objects() -> Iterator[None]:
    """The searches of the gc module omit frozen objects."""
    # Python 3.12 also counts immortal objects, but only the program's gc.freeze() hides a module.
    if gc.get_freeze_count() == 0 or any(entry is sys for entry in gc.get_referrers(vars(sys))):
        yield
        return
    gc.unfreeze()
    try:
        yield
    finally:
        gc.freeze()


def _find_hook_list(parameter_name: str) -> list[Hook]:
    """Returns the interpreter's own list, which no interface exposes, by way of a marker in it."""

    def mark_list() -> None:
        pass

    os.register_at_fork(**{parameter_name: mark_list})
    with unfreeze_objects():
        (hooks,) = [entry for entry in gc.get_referrers(mark_list) if isinstance(entry, list)]
    hooks.remove(mark_list)
    return hooks


_BEFORE_HOOKS = _find_hook_list("before")
_CHILD_HOOKS = _find_hook_list("after_in_child")


def is_event_loop_running() -> bool:
    events = sys.modules.get("asyncio.events")
    return events is not None and events._get_running_loop() is not None


def stop_numexpr_workers() -> Hook:
    """Returns a function that starts them again.

    `import pandas` starts these threads. They would make clones keep the process ID, because
    numexpr starts a second pool beside them if that changes.
    """
    set_thread_count = getattr(sys.modules.get("numexpr"), "set_num_threads", None)
    if set_thread_count is None or len(sys._current_frames()) > 1:  # Another thread may use them.
        return lambda: None
    return partial(set_thread_count, set_thread_count(1))


def reseed_generators() -> None:
    random.seed()
    vars(tempfile)["_name_sequence"] = None  # The next call creates a generator with a new seed.


def run_fork_hooks() -> None:
    """In the order of os.fork."""
    for hook in [*reversed(_BEFORE_HOOKS), *_CHILD_HOOKS]:
        try:
            hook()
        except Exception:  # As in os.fork, the other hooks still run.
            traceback.print_exc()
