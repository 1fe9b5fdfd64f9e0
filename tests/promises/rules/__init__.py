"""The promises as rules over a history.

A rule yields the evidence of each violation, and its docstring states the promise. Faults never
excuse a wrong answer. They excuse only errors and delays, and only as excuses.py permits.
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from promises.history import History
from promises.rules import (
    errors,
    lifecycle,
    membership,
    messages,
    pages,
    pool,
    queue,
    results,
    storage,
    tasks,
)

FORK_RULES = [
    rule
    for module in (pages, membership, lifecycle, errors, messages, results, tasks)
    for rule in module.RULES
]


@dataclass(frozen=True)
class Violation:
    rule: str
    promise: str
    fork_id: str | None
    evidence: Any

    def __str__(self) -> str:
        evidence = json.dumps(self.evidence, default=vars)
        return f"{self.rule} (fork {self.fork_id}): {self.promise}\n    {evidence}"


def find_violations(history: History) -> Iterator[Violation]:
    for fork in history.forks:
        for rule in FORK_RULES:
            for evidence in rule(fork):
                yield Violation(rule.__name__, str(rule.__doc__), fork.fork_id, evidence)
    for pool_rule in (*pool.RULES, *queue.RULES, *storage.RULES):
        for evidence in pool_rule(history):
            yield Violation(pool_rule.__name__, str(pool_rule.__doc__), None, evidence)
