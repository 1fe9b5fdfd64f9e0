#!/usr/bin/python3
"""Checks that a directory of src includes only those before it in the table of the source tree."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
TABLE_PATH = "docs/architecture.md"


def read_directory_order() -> list[str]:
    text = (REPOSITORY / TABLE_PATH).read_text()
    first_cells = re.findall(r"^\|([^|]*)\|", text.partition("## Source tree")[2], re.MULTILINE)
    return re.findall(r"`src/(\w+)`", "".join(first_cells))


def find_violations(order: list[str]) -> Iterator[str]:
    directories = sorted(path.name for path in (REPOSITORY / "src").iterdir() if path.is_dir())
    for name in sorted(set(directories) ^ set(order)):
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
    sys.exit("\n".join(find_violations(read_directory_order())) or 0)
