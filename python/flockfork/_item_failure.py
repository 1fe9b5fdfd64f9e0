"""An item's exception, on its way from a clone to the parent."""

import contextlib
import errno
import io
import linecache
import pickle
import re
import traceback
from dataclasses import dataclass
from types import MemberDescriptorType, MethodDescriptorType
from typing import Any, NoReturn

from ._instance_search import list_subclasses
from .errors import CloneFailedError

_FRAME_PATTERN = re.compile(r'^([ |]*)File "(.*)", line (\d+), in .*\n', re.MULTILINE)


def _format_without_sources() -> str:
    """Opening a served source file that has been saved since the fork would end the clone."""
    names = ("checkcache", "getlines")
    originals = {name: getattr(linecache, name) for name in names}
    vars(linecache).update(dict.fromkeys(names, lambda *_: []))
    try:
        return traceback.format_exc()
    finally:
        vars(linecache).update(originals)


def _add_source_line(frame: re.Match[str]) -> str:
    line = linecache.getline(frame[2], int(frame[3])).strip()
    return f"{frame[0]}{frame[1]}  {line}\n" if line else frame[0]


@dataclass
class ItemFailure:
    message: str
    pickled_error: bytes | None = None

    def raise_error(self) -> NoReturn:
        message = _FRAME_PATTERN.sub(_add_source_line, self.message)
        cause = CloneFailedError(errno.EHOSTDOWN, message)
        error = None
        with contextlib.suppress(Exception):  # Its class can exist only in the clone.
            error = pickle.loads(self.pickled_error or b"")
        if not isinstance(error, BaseException):
            raise cause
        raise error from cause


def _rebuild_error(error_type: Any, arguments: tuple[Any, ...]) -> Any:
    """Skips the program's constructor, whose parameters need not be the exception's `args`."""
    if isinstance(error_type, tuple):
        (error_type,) = (
            entry
            for entry in list_subclasses(BaseException)
            if (id(entry), entry.__qualname__) == error_type
        )
    base = error_type
    while base.__module__ != "builtins":
        base = base.__base__
    error = base.__new__(error_type, *arguments)
    base.__init__(error, *arguments)
    return error


def _read_slots(error: BaseException) -> dict[str, object]:
    return {
        name: getattr(error, name)
        for base in type(error).__mro__
        if "__slots__" in vars(base)
        for name, member in vars(base).items()
        if isinstance(member, MemberDescriptorType) and hasattr(error, name)
    }


def _summarize_error(error: BaseException) -> object:
    return type(error), str(error), error.args, _read_slots(error)


class _ErrorPickler(pickle.Pickler):
    def reducer_override(self, value: Any) -> Any:
        error_type: Any = type(value)
        if not isinstance(value, BaseException) or not all(
            isinstance(method, MethodDescriptorType)
            and method.__objclass__.__module__ == "builtins"
            for method in (error_type.__reduce__, error_type.__reduce_ex__)
        ):
            return NotImplemented
        reduction: Any = value.__reduce__()
        state = dict(*reduction[2:]) | _read_slots(value)
        # Pickle cannot name such a class. The parent has it at the same address.
        if "<locals>" in error_type.__qualname__:
            error_type = (id(error_type), error_type.__qualname__)
        return _rebuild_error, (error_type, reduction[1]), state or None


def describe_failure(item_index: int | None, error: BaseException) -> ItemFailure:
    """Call it while `error` is being handled. `item_index` is None for the initializer."""
    name = "the initializer" if item_index is None else f"item {item_index}"
    failure = ItemFailure(f"{name} failed in a clone:\n{_format_without_sources()}")
    with contextlib.suppress(Exception):
        copy = pickle.loads(pickled_error := pickle.dumps(error))
        if _summarize_error(copy) == _summarize_error(error):
            return ItemFailure(failure.message, pickled_error)
    with contextlib.suppress(Exception):  # An attribute can be unpicklable.
        stream = io.BytesIO()
        _ErrorPickler(stream).dump(error)
        failure.pickled_error = stream.getvalue()
    return failure
