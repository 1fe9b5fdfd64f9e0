"""Fails a clone's import of a module that only its parent can read, such as one in a container's
image. The error is no ImportError, which would silently select a fallback for an optional module.
"""

import contextlib
import os
import sys
from collections.abc import Sequence
from importlib.machinery import PathFinder, all_suffixes
from typing import NamedTuple


class _Listing(NamedTuple):
    version: tuple[int, int]
    module_names: set[str]
    # Those without __init__.py, which yield to a module in any later directory.
    namespace_names: set[str]


class _ImportGuard:
    """An entry of sys.meta_path that finds no module itself."""

    def __init__(self) -> None:
        self.listings: dict[str, _Listing] = {}

    def find_spec(self, name: str, path: Sequence[str] | None, target: object = None) -> None:
        for directory in sys.path if path is None else path:
            if PathFinder.find_spec(name, [directory]) is not None:
                return
            if self._may_parent_import(name, directory):
                raise RuntimeError(
                    f"cannot import {name} in a clone, which lacks the parent's directory "
                    f"{directory} or the module in it; import {name} before the fork"
                )

    def _may_parent_import(self, name: str, directory: str) -> bool:
        package_name, _, submodule_name = name.partition(".")
        if submodule_name:
            return not os.access(directory, os.R_OK) and any(
                f"{directory}/".startswith(f"{root}/{package_name}/") for root in self.listings
            )
        if (listing := self.listings.get(directory)) is None:
            return False
        is_namespace = name in listing.namespace_names and PathFinder.find_spec(name) is None
        return is_namespace or name in listing.module_names


_GUARD = _ImportGuard()


def _list_directory(directory: str, version: tuple[int, int]) -> _Listing:
    _, directory_names, file_names = next(os.walk(directory), ("", [], []))
    parts = (name.partition(".") for name in file_names)
    names = {stem for stem, dot, suffix in parts if dot + suffix in all_suffixes()}
    names |= {name for name in directory_names if os.path.exists(f"{directory}/{name}/__init__.py")}
    return _Listing(version, names, set(directory_names) - names)


def record_module_names() -> None:
    """Call it in the parent. It lists each directory of sys.path that has changed."""
    for directory in {entry for entry in sys.path if isinstance(entry, str)}:
        with contextlib.suppress(OSError):
            status = os.stat(directory or ".")
            version = (status.st_ino, status.st_mtime_ns)
            if directory not in _GUARD.listings or _GUARD.listings[directory].version != version:
                _GUARD.listings[directory] = _list_directory(directory or ".", version)


def install_import_guard() -> None:
    """Call it in the clone."""
    if _GUARD not in sys.meta_path and PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _GUARD)
