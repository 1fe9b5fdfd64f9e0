"""Which of a history's faults concern a set of hosts during an interval."""

import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import Any

Event = dict[str, Any]

ANY_HOST = "all"
STORE_HOSTS = ("store0", "store1", "store2")
ORDERLY_RESTART_KIND = "restart"
# The host runs on during this fault, and then restarts with its disk of the fault's start.
OLD_DISK_KIND = "old-disk"
# Ends the snapshots that serve forks, and those that are retained for repeat forks.
KILL_SNAPSHOTS_KIND = "kill-snapshots"
DAEMON_RESTART_KINDS = ("kill-daemon", ORDERLY_RESTART_KIND)
HOST_KILL_KINDS = ("kill", "wipe", OLD_DISK_KIND)
ETCD_OUTAGE_KIND = "etcd-outage"
EXTERNAL_KIND = "external"  # Stands for faults of every kind that were not recorded.
# These faults may cost time, but excuse no failure.
DELAY_KINDS = ("drop-multicast", "light-loss")
# A host with one of these faults still reaches etcd and every other host.
REACHABLE_HOST_KINDS = ("fill-disk", KILL_SNAPSHOTS_KIND)
LEASE_SECONDS = 3.0
MAX_RECOVERY_SECONDS = 10.0


def _get_recovery_time(fault: Event) -> float:
    """A fault acts for one more lease, and TCP's backoff can be as long as the fault was."""
    if fault["action"] == KILL_SNAPSHOTS_KIND:
        return float(fault["end_time"])
    duration_seconds = fault["end_time"] - fault["start_time"]
    return float(fault["end_time"] + min(LEASE_SECONDS + duration_seconds, MAX_RECOVERY_SECONDS))


def is_overlapping(fault: Event, start_time: float, end_time: float) -> bool:
    return bool(fault["start_time"] < end_time and start_time < _get_recovery_time(fault))


def has_kind(faults: Sequence[Event], *kinds: str) -> bool:
    return any(fault["action"] in (*kinds, EXTERNAL_KIND) for fault in faults)


def list_outages(faults: Sequence[Event], min_seconds: float) -> list[tuple[float, float]]:
    """Returns the intervals of at least `min_seconds` in which `faults` had no gap.

    Each fault is extended by one lease, for reconnecting.
    """
    intervals: list[tuple[float, float]] = []
    for fault in sorted(faults, key=lambda fault: float(fault["start_time"])):
        if fault["action"] in REACHABLE_HOST_KINDS:
            continue
        start_time, end_time = fault["start_time"], fault["end_time"] + LEASE_SECONDS
        if intervals and start_time <= intervals[-1][1]:
            start_time, previous_end_time = intervals.pop()
            end_time = max(end_time, previous_end_time)
        intervals.append((start_time, end_time))
    return [(first, last) for first, last in intervals if last - first >= min_seconds]


def exclude_snapshot_kills(faults: Sequence[Event], parent_hosts: Collection[str]) -> list[Event]:
    """Omits the killed snapshots of hosts other than `parent_hosts`, which serve other forks."""
    return [
        fault
        for fault in faults
        if fault["action"] != KILL_SNAPSHOTS_KIND or {ANY_HOST, fault["host"]} & {*parent_hosts}
    ]


def _find_outages(store_faults: Sequence[Event], stalls: Sequence[Event]) -> Iterator[Event]:
    """Yields the faults of etcd as a whole: of two members at once, or no write for a lease."""
    outage = {"host": ANY_HOST, "action": ETCD_OUTAGE_KIND}
    for pair in itertools.combinations(store_faults, 2):
        start_time = max(fault["start_time"] for fault in pair)
        end_time = min(fault["end_time"] for fault in pair)
        if pair[0]["host"] != pair[1]["host"] and start_time < end_time:
            yield outage | {"start_time": start_time, "end_time": end_time}
    for stall in stalls:
        if stall["end_time"] - stall["start_time"] >= LEASE_SECONDS:
            yield stall | outage


def _has_delay(delays: Sequence[Event], start_time: float, end_time: float) -> bool:
    return any(
        delay["start_time"] < end_time and start_time < delay["end_time"] + LEASE_SECONDS
        for delay in delays
    )


class FaultLog:
    def __init__(self, faults: Sequence[Event], stalls: Sequence[Event]) -> None:
        """`stalls` are the measured intervals in which no etcd member completed a write."""
        store_faults = [fault for fault in faults if fault["host"] in STORE_HOSTS]
        host_faults = [fault for fault in faults if fault["host"] not in STORE_HOSTS]
        self._link_delays = [fault for fault in host_faults if fault["action"] in DELAY_KINDS]
        self._faults = [fault for fault in host_faults if fault["action"] not in DELAY_KINDS]
        self._faults += _find_outages(store_faults, stalls)
        self._store_faults = store_faults
        self._stalls = stalls

    def list_faults(
        self, start_time: float, end_time: float, hosts: Collection[str] = (ANY_HOST,)
    ) -> list[Event]:
        """Returns etcd's outages, and the faults of `hosts`. A partition must separate two of them.

        DELAY_KINDS and the fault of one etcd member are never listed, because they fail nothing.
        """
        return [
            fault
            for fault in self._faults
            if is_overlapping(fault, start_time, end_time)
            and (
                ANY_HOST in (fault["host"], *hosts)
                or {fault["host"], fault.get("peer") or fault["host"]} <= {*hosts}
            )
        ]

    def has_fault_of_kind(
        self, start_time: float, end_time: float, host: str, kinds: Collection[str]
    ) -> bool:
        """Whether one of `kinds` struck `host` within the interval, without time for recovery."""
        return any(
            fault["action"] in (*kinds, EXTERNAL_KIND) and start_time < fault["end_time"]
            for fault in self.list_faults(start_time, end_time, [host])
        )

    def is_link_delayed(
        self, start_time: float, end_time: float, hosts: Collection[str] = (ANY_HOST,)
    ) -> bool:
        """Whether one of `hosts` had a fault of DELAY_KINDS."""
        delays = [fault for fault in self._link_delays if {ANY_HOST, fault["host"]} & {*hosts}]
        return _has_delay(delays, start_time, end_time)

    def is_store_stalled(self, start_time: float, end_time: float) -> bool:
        """Whether the probe measured that no etcd member completed a write."""
        return _has_delay(self._stalls, start_time, end_time)

    def is_store_delayed(self, start_time: float, end_time: float) -> bool:
        """Whether a call to etcd may have waited for a disk, an election or a silent member."""
        return _has_delay([*self._store_faults, *self._stalls], start_time, end_time)
