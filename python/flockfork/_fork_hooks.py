"""Finds the hooks of os.register_at_fork, by which random generators detect a fork.

See journal/fork-detection.md.
"""

import contextlib
import gc
import os
import sys
import traceback
from collections.abc import Callable, Iterator
from functools import partial
from types import ModuleType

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


def _discards_threads(module_name: str) -> bool:
    """Other hooks of the standard library discard threads, locks and event loops."""
    return module_name != "random" and module_name.partition(".")[0] in sys.stdlib_module_names


def _applies_to_clones(hook: Hook) -> bool:
    while isinstance(hook, partial):
        hook = hook.func
    instance = getattr(hook, "__self__", None)
    if instance is None:
        return not _discards_threads(getattr(hook, "__module__", None) or "")
    # A method, such as that of a lock, belongs to the module that has its instance.
    return isinstance(instance, ModuleType) or not any(
        id(instance) in map(id, list(vars(module).values()))
        for name, module in list(sys.modules.items())
        if type(module) is ModuleType and _discards_threads(name)
    )


def collect_fork_hooks() -> list[Hook]:
    """Returns the hooks that a clone runs, in the order of os.fork."""
    return list(filter(_applies_to_clones, [*reversed(_BEFORE_HOOKS), *_CHILD_HOOKS]))


def run_fork_hooks(hooks: list[Hook]) -> None:
    for hook in hooks:
        try:
            hook()
        except Exception:  # As in os.fork, the other hooks still run.
            traceback.print_exc()
