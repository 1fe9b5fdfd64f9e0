"""Draws the scenarios that workload/scenario.h defines."""

import math
import random
import signal
from dataclasses import dataclass
from typing import Any

Plan = dict[str, Any]

PAGES_PER_MIB = 256
MAX_MESSAGE_SIZE = 16 << 20
FAMILY_COUNT = 5  # Few, so that hosts often hold pages of an equal or almost equal image.
BURST_FORK_COUNT = 8
DISTINCT_CLONE_PLAN_COUNT = 8  # Larger forks repeat plans, which bounds the argument's size.


@dataclass(frozen=True)
class ScenarioLimits:
    max_clone_count: int
    max_image_mib: int
    burst_probability: float = 0.1
    map_kind: str = ""  # "resident", "detached", "sort" or "marked" selects only such `map` jobs.
    backlog_hosts: tuple[str, ...] = ()  # The hosts of a full pool. Selects the jobs of backlog.py.
    # The work of such a job. Beside waiting forks, a fork grows only for 3 s for each clone.
    max_clone_seconds: float = 30.0

    def format_task_seconds(self) -> str:
        """Returns the sleep time of a task of `flockfork map`, which has up to about 60 tasks."""
        return str(self.max_clone_seconds / 60 if self.backlog_hosts else 0)


def draw_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_skewed_index(generator: random.Random, count: int) -> int:
    """Zipf's law: index i has the weight 1 / (i + 1)."""
    return generator.choices(range(count), [1 / (index + 1) for index in range(count)])[0]


class ScenarioGenerator:
    def __init__(self, seed: str, limits: ScenarioLimits) -> None:
        self._random = random.Random(seed)
        self._limits = limits
        self._page_count = 0

    def draw_scenario(self) -> Plan:
        family = draw_skewed_index(self._random, FAMILY_COUNT)
        self._page_count = self._limits.max_image_mib * PAGES_PER_MIB // (1 + family) + family
        image = {
            "family": family,
            "page_count": self._page_count,
            "variant": self._random.choice([0, 0, 1, 2, self._random.getrandbits(32)]),
            "variant_page_step": self._random.choice([1, 1, 7, 1000]),
            "is_shared": self._draw_flag(0.1),
        }
        if self._draw_flag(self._limits.burst_probability):
            return {"image": image, "forks": self._draw_burst()}
        return {
            "image": image,
            "file_size": self._draw_size(2 << 20) if self._draw_flag(0.2) else 0,
            "forks": [self._draw_fork(is_nested=False) for _ in range(1 + self._draw_flag(0.2))],
        }

    def _draw_flag(self, probability: float) -> bool:
        return self._random.random() < probability

    def _draw_size(self, max_size: int) -> int:
        return round(draw_log_uniform(self._random, 16, max_size))

    def _draw_result_size(self) -> int:
        if self._draw_flag(0.1):  # At and beside the bounds of the stored 1 MiB chunks.
            return (self._random.randint(1, 4) << 20) + self._random.choice([-1, 0, 1, 70_000])
        return 0 if self._draw_flag(0.03) else self._draw_size(3 << 20)

    def _draw_burst(self) -> list[Plan]:
        """Short forks back to back, so that faults often strike during ff_fork or a commit."""
        plan = {
            "clone_count": self._random.randint(1, self._limits.max_clone_count),
            "min_clone_count": 1,
            "attempts": [[{"first_scan": self._draw_sparse_scan() | {"interval_us": 0}}]],
        }
        return [plan] * BURST_FORK_COUNT

    def _draw_fork(self, is_nested: bool) -> Plan:
        clone_count = self._random.randint(1, 2 if is_nested else self._limits.max_clone_count)
        ending = self._random.choices(["join", "close", "kill", "crash"], [14, 3, 2, 1])[0]
        ending = "join" if is_nested else ending
        has_large_message = clone_count <= 2 and self._draw_flag(0.05)
        has_nested_fork = not is_nested and ending != "kill" and self._draw_flag(0.1)
        plan_count = min(clone_count, DISTINCT_CLONE_PLAN_COUNT)
        return {
            "clone_count": clone_count,
            "min_clone_count": self._random.choice([0, 1, (clone_count + 1) // 2]),
            "max_attempts": self._random.choice([0, 0, 0, 1, 2, 5]),
            # A short timeout expires at some step of the fork, perhaps during its commit.
            "timeout_ms": self._random.randint(1, 200) if self._draw_flag(0.1) else 0,
            "stdout_is_result": not is_nested and not has_nested_fork and self._draw_flag(0.15),
            "has_standby": self._draw_flag(0.85),
            "marks_scratch": self._draw_flag(0.3),
            "prefetches": self._draw_flag(0.2),
            "message_count": 1 if has_large_message else self._random.choice([0, 0, 1, 5]),
            "max_message_size": MAX_MESSAGE_SIZE if has_large_message else self._draw_size(1 << 18),
            "barrier_count": self._random.choice([0, 0, 1, 3]),
            "parent_ending": ending,
            "attempts": [[self._draw_attempt() for _ in range(3)] for _ in range(plan_count)],
            "nested_forks": [self._draw_fork(is_nested=True)] if has_nested_fork else [],
        }

    def _draw_attempt(self) -> Plan:
        attempt: Plan = {
            "edits_image": self._draw_flag(0.4),
            "remaps_image": self._draw_flag(0.15),
            "scans_in_child": self._draw_flag(0.15),
            "first_scan": self._draw_sparse_scan(),
            "rewrite_page_step": self._random.choice([0, 0, 0, 1, 7, 1000]),
            "sleep_ms": round(draw_log_uniform(self._random, 1, 1500)),
            "second_scan": self._draw_full_scan() if self._draw_flag(0.6) else {},
            "result_size": self._draw_result_size(),
            "commits_file": self._draw_flag(0.3),
            "scan_after_commit": self._draw_full_scan() if self._draw_flag(0.2) else {},
        }
        if self._draw_flag(0.15):
            attempt["exit_point"] = self._random.choice(["start", "before_commit", "after_commit"])
            attempt["exit_status"] = self._random.choice([0, 3, -signal.SIGSEGV, -signal.SIGKILL])
        return attempt

    def _draw_sparse_scan(self) -> Plan:
        return {
            "pattern": self._random.choice(["skewed", "skewed", "uniform", "sequential"]),
            "read_count": self._random.randint(1, 300),
            "interval_us": self._random.choice([0, 100, 3000]),
            "seed": self._random.getrandbits(32),
        }

    def _draw_full_scan(self) -> Plan:
        return {
            "pattern": self._random.choice(["sequential", "shuffled"]),
            "read_count": self._page_count,
            "seed": self._random.choice([0, self._random.getrandbits(32)]),
        }
