#!/usr/bin/python3
"""Checks that the relative links of the given Markdown files name existing files and headings."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_prose(path: Path) -> str:
    """Returns the text of `path` without its fenced code blocks."""
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def read_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> Iterator[str]:
    for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([^)\s]+))?\)", read_prose(path)):
        target_path = path.parent / name if name else path
        if not target_path.exists():
            yield f"{path}: the link target {name} does not exist"
        elif anchor and anchor not in read_anchors(target_path):
            yield f"{path}: {target_path} has no heading with the anchor #{anchor}"


if __name__ == "__main__":
    messages = [message for name in sys.argv[1:] for message in find_broken_links(Path(name))]
    sys.exit("\n".join(messages) or 0)
