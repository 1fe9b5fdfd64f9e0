#!/usr/bin/python3
"""Checks that a directory of src includes only those before it in the table of the source tree.

A row may name a subdirectory. The subdirectories of one directory may include each other.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
TABLE_PATH = "docs/architecture.md"


def read_table_paths() -> list[str]:
    text = (REPOSITORY / TABLE_PATH).read_text()
    first_cells = re.findall(r"^\|([^|]*)\|", text.partition("## Source tree")[2], re.MULTILINE)
    return re.findall(r"`src/([\w/]+)`", "".join(first_cells))


def find_violations(table_paths: list[str]) -> Iterator[str]:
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


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(read_table_paths())) or 0)
