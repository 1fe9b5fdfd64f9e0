"""Finds the instances of some types without a write to any other object.

gc.get_objects would write every reference count, and the hosts of an earlier job would then fetch
every container again. See journal/calling-thread-forks.md.
"""

import ctypes
import gc
import sys
from collections.abc import Collection
from functools import partial
from operator import methodcaller
from typing import Any

_PY_TPFLAGS_HEAPTYPE = 1 << 9
# That of tp_traverse in PyTypeObject.
_TRAVERSE_OFFSET = object.__basicsize__ + 21 * ctypes.sizeof(ctypes.c_void_p)
# A C function that ignores its arguments and returns 1.
_MATCH_FUNCTION_ADDRESS = ctypes.cast(ctypes.pythonapi.Py_IsInitialized, ctypes.c_void_p).value


def list_subclasses(root: type) -> list[type]:
    """Returns `root` and all classes that derive from it."""
    classes, class_ids = [root], {id(root)}
    for base in classes:
        for subclass in type.__subclasses__(base):
            if id(subclass) not in class_ids:  # A metaclass can make its classes unhashable.
                class_ids.add(id(subclass))
                classes.append(subclass)
    return classes


def get_loaded_types(names: dict[str, str]) -> tuple[type, ...]:
    """Maps the names of modules to those of types. Omits the modules that are not imported."""
    types = (getattr(sys.modules.get(module), name, None) for module, name in names.items())
    return tuple(entry for entry in types if isinstance(entry, type))


def select_instances(instances: list[Any], *types: type) -> list[Any]:
    """isinstance would run the code of a proxy."""
    return [instance for instance in instances if issubclass(type(instance), types)]


def find_instances(types: Collection[type]) -> list[Any]:
    """Returns the objects of exactly these `types` that the collector tracks and has not frozen.

    gc.get_referrers lists each object whose tp_traverse returns nonzero. That of a heap type visits
    the type. That of a static type, as in the io module before Python 3.12, is replaced meanwhile.
    """
    heap_types = [entry for entry in types if entry.__flags__ & _PY_TPFLAGS_HEAPTYPE]
    slots = [
        ctypes.c_void_p.from_address(id(static_type) + _TRAVERSE_OFFSET)
        for static_type in types
        if static_type not in heap_types
    ]
    calls = [
        *(partial(setattr, slot, "value", _MATCH_FUNCTION_ADDRESS) for slot in slots),
        partial(gc.get_referrers, *heap_types),
        *(partial(setattr, slot, "value", slot.value) for slot in slots),
    ]
    # No bytecode runs between the calls, so neither does another thread or a signal handler.
    results: list[Any] = list(map(methodcaller("__call__"), calls))
    return [referrer for referrer in results[len(slots)] if type(referrer) in types]
