"""Keeps the asyncio loops of all threads running in a clone of fork().

Before Python 3.12, a thread's running loop counts only in the process whose ID is stored with it.
See journal/bugs/python_fork_breaks_running_event_loop.md.
"""

import ctypes
import os
import sys
from collections.abc import Iterator
from ctypes import PYFUNCTYPE, c_char_p, c_void_p, pythonapi
from itertools import accumulate, chain, compress, repeat, starmap, takewhile, tee
from operator import attrgetter
from typing import Any

_HOLDER_KEY = b"__asyncio_running_event_loop__"
# That of rl_pid in PyRunningLoopHolder.
_PID_OFFSET = object.__basicsize__ + ctypes.sizeof(c_void_p)


def _load_function(name: str, *parameter_types: Any) -> Any:
    return PYFUNCTYPE(c_void_p, *parameter_types)((name, pythonapi))


def _iterate_pid_fields() -> Iterator[ctypes.c_int]:
    """Yields the fields that hold the present process ID. The iteration is lazy and runs no
    bytecode, so no other thread runs during it."""
    interpreter = _load_function("PyInterpreterState_Get")()
    first_state = map(_load_function("PyInterpreterState_ThreadHead", c_void_p), [interpreter])
    get_next_state = _load_function("PyThreadState_Next", c_void_p, c_void_p)
    states = takewhile(bool, accumulate(chain(first_state, repeat(None)), get_next_state))
    dictionaries = map(_load_function("_PyThreadState_GetDict", c_void_p), states)
    get_item = _load_function("PyDict_GetItemString", c_void_p, c_char_p)
    holders: Iterator[int] = filter(None, map(get_item, dictionaries, repeat(_HOLDER_KEY)))
    fields, copies = tee(map(ctypes.c_int.from_address, map(_PID_OFFSET.__add__, holders)))
    return compress(fields, map(os.getpid().__eq__, map(attrgetter("value"), copies)))


def call_fork_function(function: Any, *arguments: object) -> int:
    """Returns `function(*arguments)`, where `function` is a C function that copies all threads."""
    if sys.version_info >= (3, 12) or "_asyncio" not in sys.modules:
        return int(function(*arguments))
    if list(_iterate_pid_fields()):
        # With the GIL, no loop runs in a clone before its field is set.
        prototype = PYFUNCTYPE(function.restype, *function.argtypes)
        function = prototype(ctypes.cast(function, c_void_p).value or 0)
    updates = map(setattr, _iterate_pid_fields(), repeat("value"), iter(os.getpid, None))
    results: list[Any] = list(chain(starmap(function, [arguments]), updates))
    return int(results[0])
