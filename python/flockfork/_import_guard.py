"""Fails a clone's import of a module that only its parent can read, such as one in a container's
image. The error is no ImportError, which would silently select a fallback for an optional module.
"""

import os
import sys
from collections.abc import Sequence
from importlib.machinery import PathFinder, all_suffixes


class _ImportGuard:
    """An entry of sys.meta_path that finds no module itself."""

    def __init__(self) -> None:
        self.module_names_by_directory: dict[str, set[str]] = {}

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
        if not submodule_name:
            return name in self.module_names_by_directory.get(directory, ())
        return not os.access(directory, os.R_OK) and any(
            package_name in names and f"{directory}/".startswith(f"{root}/{package_name}/")
            for root, names in self.module_names_by_directory.items()
        )


_GUARD = _ImportGuard()


def record_module_names() -> None:
    """Call it in the parent. It lists each directory of sys.path once, except the current one."""
    _GUARD.module_names_by_directory.pop("", None)
    directories = {entry for entry in sys.path if isinstance(entry, str)}
    for directory in directories - _GUARD.module_names_by_directory.keys():
        _, package_names, file_names = next(os.walk(directory or "."), ("", [], []))
        parts = (name.partition(".") for name in file_names)
        names = {stem for stem, dot, suffix in parts if dot + suffix in all_suffixes()}
        _GUARD.module_names_by_directory[directory] = names.union(package_names)


def install_import_guard() -> None:
    """Call it in the clone."""
    if _GUARD not in sys.meta_path and PathFinder in sys.meta_path:
        sys.meta_path.insert(sys.meta_path.index(PathFinder), _GUARD)
