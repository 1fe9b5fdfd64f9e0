"""Draws what a job on a full pool asks for."""

import random
from collections.abc import Sequence
from dataclasses import dataclass

from promises.scenarios import Plan, draw_skewed_index

USER_IDS = (0, 61001, 61002)
# Each of the three limits is the one that fills a host for some of the requests below.
FULL_POOL_SETTINGS = {"max_clone_count": 2, "core_count": 4, "memory_limit_mib": 2000}


@dataclass(frozen=True)
class Request:
    """A value of 0 or () is left to its default."""

    uid: int
    clone_count: int
    core_count: int = 0
    memory_mib: int = 0
    clone_hosts: tuple[str, ...] = ()
    queue_timeout_seconds: int = 0

    def format_map_options(self) -> list[str]:
        values = {
            "clones": self.clone_count,
            "cores": self.core_count,
            "memory-mib": self.memory_mib,
            "clone-hosts": ",".join(self.clone_hosts),
            "queue-timeout-seconds": self.queue_timeout_seconds,
        }
        return [f"--{name}={value}" for name, value in values.items() if value]

    def format_attributes(self) -> Plan:
        """Returns what a ForkPlan and the keywords of flockfork.map have in common."""
        return {
            "clone_count": self.clone_count,
            "core_count": self.core_count,
            "memory_mib": self.memory_mib,
            "clone_hosts": ",".join(self.clone_hosts) or "all",
        }


def draw_request(generator: random.Random, hosts: Sequence[str], max_clone_count: int) -> Request:
    """The idle pool of `hosts` can hold the request, whichever of them runs the parent."""
    clone_count = generator.randint(1, max_clone_count)
    clone_hosts = generator.sample(hosts, generator.randint(clone_count + 1, len(hosts) - 1))
    return Request(
        uid=USER_IDS[draw_skewed_index(generator, len(USER_IDS))],
        clone_count=clone_count,
        core_count=generator.choice([0, 0, 0, 1, 2, 3, 4]),
        memory_mib=generator.choice([0, 0, 0, 800, 1200]),
        clone_hosts=tuple(clone_hosts) if generator.random() < 0.3 else (),
        queue_timeout_seconds=generator.choice([1, 3]) if generator.random() < 0.1 else 0,
    )
