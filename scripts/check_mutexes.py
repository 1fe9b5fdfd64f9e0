#!/usr/bin/python3
"""Checks that Clang's thread-safety analysis and ThreadSanitizer can see every mutex.

Usage: scripts/check_mutexes.py PATH...
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

FORBIDDEN_PATTERNS = {
    r"\bstd::\w*mutex\b": "has no thread-safety annotations; use absl::Mutex",
    r"\bstd::condition_variable\w*|\babsl::(CondVar|Condition)\b": (
        "is not supported; use base/condition_variable.h"
    ),
    r"(?<=[.>])(Reader)?TryLock\b": "has no hook in src/base/testing/thread_sanitizer_hooks.cc",
}
DECLARATION_PATTERN = r"\b(?:absl::Mutex|GuestMutex) (\w+)"
EXEMPTION_COMMENT = "Guards no data"


def find_violations(path: Path) -> Iterator[str]:
    text = path.read_text()
    for line_number, line in enumerate(text.splitlines(), start=1):
        code, _, comment = line.partition("//")
        for pattern, explanation in FORBIDDEN_PATTERNS.items():
            if match := re.search(pattern, code):
                yield f"{path}:{line_number}: {match[0]} {explanation}"
        for name in re.findall(DECLARATION_PATTERN, code):
            guarded_member = re.search(rf"GUARDED_BY\(\s*{name}\)", text)
            if not guarded_member and EXEMPTION_COMMENT not in comment:
                yield (
                    f"{path}:{line_number}: no member is ABSL_GUARDED_BY({name}); annotate the "
                    f"members, or add the comment '// {EXEMPTION_COMMENT}.' to this line"
                )


if __name__ == "__main__":
    sys.exit("\n".join(line for name in sys.argv[1:] for line in find_violations(Path(name))) or 0)
