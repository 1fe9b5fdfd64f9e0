#!/usr/bin/python3
"""Checks the layout of the source tree.

- A directory of src includes only those before it in the table of the source tree.
- The subdirectories of one directory include each other without a cycle. Tests are exempt.
- No directory of code has more than MAX_FILE_COUNT files.
"""

import collections
import graphlib
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
TABLE_PATH = "docs/architecture.md"
CODE_DIRECTORIES = ("bench", "examples", "proto", "python", "scripts", "src", "tests")
MAX_FILE_COUNT = 45


def read_table_paths() -> list[str]:
    text = (REPOSITORY / TABLE_PATH).read_text()
    first_cells = re.findall(r"^\|([^|]*)\|", text.partition("## Source tree")[2], re.MULTILINE)
    return re.findall(r"`src/([\w/]+)`", "".join(first_cells))


def find_order_violations(table_paths: list[str]) -> Iterator[str]:
    order = list(dict.fromkeys(name.partition("/")[0] for name in table_paths))
    directories = sorted(path.name for path in (REPOSITORY / "src").iterdir() if path.is_dir())
    missing_paths = {name for name in table_paths if not (REPOSITORY / "src" / name).is_dir()}
    for name in sorted(set(directories) - set(order) | missing_paths):
        yield f"src/{name} must both exist and have a row under 'Source tree' in {TABLE_PATH}"
    for index, name in enumerate(order):
        for path in sorted((REPOSITORY / "src" / name).rglob("*.*")):
            for included in re.findall(r'^#include "(\w+)/', path.read_text(), re.MULTILINE):
                if included in order[index + 1:]:
                    yield (
                        f"{path.relative_to(REPOSITORY)} includes {included}/, "
                        f"which follows {name}/ in {TABLE_PATH}"
                    )


def find_subdirectory_cycle() -> Iterator[str]:
    source_root = REPOSITORY / "src"
    # For each directory and each sibling that it includes, one file that does so.
    includers: dict[Path, dict[Path, Path]] = collections.defaultdict(dict)
    for path in sorted(source_root.rglob("*.*")):
        parts = path.parent.relative_to(source_root).parts
        if "testing" in parts or path.stem.endswith("_test"):
            continue
        for included in re.findall(r'^#include "([\w/]+)/', path.read_text(), re.MULTILINE):
            for depth, (name, included_name) in enumerate(zip(parts, included.split("/"))):
                if name != included_name:
                    parent = Path("src", *parts[:depth])
                    includers[parent / name][parent / included_name] = path.relative_to(REPOSITORY)
                    break
    try:
        graphlib.TopologicalSorter(includers).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1]
        for included, directory in zip(cycle, cycle[1:]):
            yield f"{includers[directory][included]} includes {included}/, which forms a cycle"


def find_large_directories() -> Iterator[str]:
    for name in CODE_DIRECTORIES:
        for directory, _, file_names in os.walk(REPOSITORY / name):
            if len(file_names) > MAX_FILE_COUNT and not directory.endswith("__pycache__"):
                yield (
                    f"{Path(directory).relative_to(REPOSITORY)} has {len(file_names)} files; "
                    f"split it into directories of at most {MAX_FILE_COUNT}"
                )


if __name__ == "__main__":
    messages = [
        *find_order_violations(read_table_paths()),
        *find_subdirectory_cycle(),
        *find_large_directories(),
    ]
    sys.exit("\n".join(messages) or 0)
