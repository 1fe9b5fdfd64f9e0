"""Draws a schedule of overlapping faults from a seed."""

import bisect
import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

from promises.fault_log import (
    KILL_SNAPSHOTS_KIND,
    LEASE_SECONDS,
    OLD_DISK_KIND,
    ORDERLY_RESTART_KIND,
    STORE_HOSTS,
)
from promises.scenarios import draw_log_uniform, draw_skewed_index

LINK_MBIT = 1000  # Without a cap, transfers would end before a fault could interrupt them.
MIN_FAULT_SECONDS = 0.2
MAX_FAULT_SECONDS = 12.0  # Longer than a host's lease and the pool's page source timeout.

# Each kind's `flockfork local` arguments, without the host: first to inject it, then to end it.
FAULT_COMMANDS = {
    "kill": ("fault kill", "fault restart"),
    "kill-daemon": ("fault kill-daemon", "fault restart"),
    "wipe": ("fault kill", "fault wipe"),
    "pause": ("fault pause", "fault resume"),
    "isolate": ("fault isolate", "fault heal"),
    "isolate-inbound": ("fault isolate-inbound", "fault heal"),
    "isolate-outbound": ("fault isolate-outbound", "fault heal"),
    "drop-multicast": ("fault drop-multicast", "fault heal"),
    "fill-disk": ("fault fill-disk", "fault free-disk"),
    "light-loss": ("link --loss-percent=2", "link --loss-percent=0"),
    "heavy-loss": ("link --loss-percent=30", "link --loss-percent=0"),
    "slow-link": ("link --link-mbit=10", f"link --link-mbit={LINK_MBIT}"),
}
HOST_FAULT_KINDS = tuple(kind for kind in FAULT_COMMANDS if kind != "wipe")
# The host's replicas move while other hosts fail. A drain excuses no error.
DRAIN_KIND = "drain"
# The link gets worse in these steps, each for an equal part of the fault's duration.
DEGRADING_LINK_KIND = "degrading-link"
LINK_STEPS = ((200, 0), (50, 1), (10, 5), (2, 20))  # Mbit/s and percentage of lost packets.
PARTIAL_FAULT_KINDS = (ORDERLY_RESTART_KIND, DEGRADING_LINK_KIND, KILL_SNAPSHOTS_KIND)
PROCESS_FAULT_KINDS = ("kill", "kill-daemon", "kill-daemon", "pause")
STORE_FAULT_KINDS = ("kill", "pause", "isolate", "isolate-inbound", "isolate-outbound")
# In a schedule, stands for the host that evaluates the queue when the fault starts.
EVALUATOR_HOST = "evaluator"
EVALUATOR_FAULT_KINDS = ("kill", "kill-daemon", ORDERLY_RESTART_KIND, "pause", "isolate")
PARTITION_KIND = "partition"  # The host drops the packets of one peer. Both still reach etcd.
LEADER_HOST = "leader"  # Stands for etcd's leader when the fault starts.
STALLED_DISK_KIND = "stalled-disk"
# Stands for an operator, who works on one peer at a time. Both kinds begin with a complete drain.
MAINTENANCE_HOST = "maintenance"
REBOOT_KIND = "reboot"
REPLACEMENT_KIND = "replacement"  # A machine with another name takes over the host's address.


@dataclass(frozen=True, order=True)
class Fault:
    start_seconds: float
    end_seconds: float
    host: str
    kind: str
    peer: str = ""

    def overlaps(self, other: "Fault") -> bool:
        return self.start_seconds < other.end_seconds and other.start_seconds < self.end_seconds


class FaultSchedule:
    """Faults that overlap only on different hosts, and that all end within `duration_seconds`."""

    def __init__(self, seed: str, hosts: Sequence[str], duration_seconds: float) -> None:
        self.faults: list[Fault] = []
        self._random = random.Random(seed)
        self._hosts = hosts
        self._duration_seconds = duration_seconds

    def add_mixed_faults(self) -> None:
        """Adds about one fault per second, of every kind.

        Results survive the loss of any one host, so one host loses its disk, and at most one etcd
        member. That disk comes back empty, or with old contents.
        Some schedules spare the store or the first hosts, which run most parents, because the
        rules demand more of a fork that such faults did not disturb.
        """
        choose = self._random.choice
        self._add_fault(choose(self._hosts), "wipe", MAX_FAULT_SECONDS)
        if self._random.random() < 2 / 3:
            if self._random.random() < 1 / 2:
                self._add_fault(choose(STORE_HOSTS), "wipe", MAX_FAULT_SECONDS)
            for _ in range(round(self._duration_seconds / 6)):
                self._add_fault(choose(STORE_HOSTS), choose(STORE_FAULT_KINDS), MAX_FAULT_SECONDS)
        hosts = choose([self._hosts, self._hosts[::-1]])
        for _ in range(round(self._duration_seconds)):
            host = hosts[draw_skewed_index(self._random, len(hosts))]
            kind = choose((*PROCESS_FAULT_KINDS, *HOST_FAULT_KINDS))
            self._add_fault(host, kind, MAX_FAULT_SECONDS)
        # Drawn last, so that the choice leaves the rest of a seed's schedule unchanged.
        self.faults = [
            replace(fault, kind=choose(["wipe", OLD_DISK_KIND])) if fault.kind == "wipe" else fault
            for fault in self.faults
        ]
        for _ in range(round(self._duration_seconds / 10)):
            self._add_fault(choose(self._hosts), DRAIN_KIND, MAX_FAULT_SECONDS)

    def add_rapid_faults(self) -> None:
        """Adds many short faults, mostly on parents' hosts, to hit windows of a few ms."""
        for _ in range(round(self._duration_seconds * 4)):
            host = self._hosts[draw_skewed_index(self._random, len(self._hosts))]
            self._add_fault(host, self._random.choice(PROCESS_FAULT_KINDS), MIN_FAULT_SECONDS)
        for _ in range(round(self._duration_seconds / 10)):
            self._add_fault(self._random.choice(STORE_HOSTS), "kill", MIN_FAULT_SECONDS)

    def add_partial_faults(self) -> None:
        """Adds faults that a host survives, about one in three seconds."""
        for index in range(round(self._duration_seconds / 3)):
            host = self._hosts[draw_skewed_index(self._random, len(self._hosts))]
            kind = PARTIAL_FAULT_KINDS[index % len(PARTIAL_FAULT_KINDS)]
            is_long = kind == DEGRADING_LINK_KIND
            self._add_fault(host, kind, MAX_FAULT_SECONDS if is_long else MIN_FAULT_SECONDS)

    def add_worker_faults(self) -> None:
        """Adds faults of every kind on the hosts that run the fewest parents, and none of etcd."""
        hosts = self._hosts[len(self._hosts) // 3 :]
        for _ in range(round(self._duration_seconds / 2)):
            kinds = (*PROCESS_FAULT_KINDS, *HOST_FAULT_KINDS, *PARTIAL_FAULT_KINDS)
            host, kind = self._random.choice(hosts), self._random.choice(kinds)
            self._add_fault(host, kind, MAX_FAULT_SECONDS)

    def add_evaluator_faults(self) -> None:
        for _ in range(round(self._duration_seconds / 8)):
            kind = self._random.choice(EVALUATOR_FAULT_KINDS)
            self._add_fault(EVALUATOR_HOST, kind, MAX_FAULT_SECONDS)

    def add_compound_faults(self) -> None:
        """Adds faults that leave a host partly working, or that follow an expiry of its lease."""
        choose, uniform = self._random.choice, self._random.uniform
        for _ in range(max(1, round(self._duration_seconds / 10))):
            host = self._hosts[draw_skewed_index(self._random, len(self._hosts))]
            start_seconds = uniform(1, max(1, self._duration_seconds - 3 * LEASE_SECONDS))
            end_seconds = start_seconds + uniform(LEASE_SECONDS, 2 * LEASE_SECONDS)
            self._insert_fault(Fault(start_seconds, end_seconds, host, "pause"))
            host, kind = choose([host, choose(self._hosts)]), choose(PROCESS_FAULT_KINDS)
            start_seconds = end_seconds + uniform(0, 1)
            self._insert_fault(Fault(start_seconds, start_seconds + 1, host, kind))
        for _ in range(max(1, round(self._duration_seconds / 15))):
            self._insert_fault(Fault(*self._draw_long_interval(), LEADER_HOST, STALLED_DISK_KIND))
        for _ in range(round(self._duration_seconds / 3)):
            interval = self._draw_long_interval()
            pairs = list(itertools.permutations(self._random.sample(self._hosts, 2)))
            for host, peer in pairs[: choose([1, 2, 2])]:
                self._insert_fault(Fault(*interval, host, PARTITION_KIND, peer))

    def add_rolling_drains(self) -> None:
        self._add_maintenance(REBOOT_KIND, step_seconds=5)

    def add_replacements(self) -> None:
        self._add_maintenance(REPLACEMENT_KIND, step_seconds=15)

    def _add_maintenance(self, kind: str, step_seconds: int) -> None:
        hosts = itertools.cycle(self._random.sample(self._hosts, len(self._hosts)))
        for start_seconds in range(1, round(self._duration_seconds), step_seconds):
            interval = (start_seconds, start_seconds + 1)  # A drain that takes longer extends it.
            self._insert_fault(Fault(*interval, MAINTENANCE_HOST, kind, next(hosts)))

    def _draw_long_interval(self) -> tuple[float, float]:
        start_seconds = self._random.uniform(0, self._duration_seconds - LEASE_SECONDS)
        return start_seconds, start_seconds + self._random.uniform(LEASE_SECONDS, MAX_FAULT_SECONDS)

    def _add_fault(self, host: str, kind: str, max_seconds: float) -> None:
        start_seconds = self._random.uniform(0, self._duration_seconds - 1)
        end_seconds = start_seconds + draw_log_uniform(self._random, MIN_FAULT_SECONDS, max_seconds)
        self._insert_fault(Fault(start_seconds, end_seconds, host, kind))

    def _insert_fault(self, fault: Fault) -> None:
        fault = replace(fault, end_seconds=min(fault.end_seconds, self._duration_seconds))
        if not any(other.host == fault.host and other.overlaps(fault) for other in self.faults):
            bisect.insort(self.faults, fault)
