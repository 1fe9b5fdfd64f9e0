"""The record of a run: one JSON object per line, in the *.jsonl files below one directory."""

import contextlib
import json
import math
import re
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any

from promises.fault_log import ANY_HOST, FaultLog
from promises.fault_log import Event as Event

# Each of these users runs one job, so no host has a cached page of theirs before it.
SINGLE_JOB_USER_IDS = range(1 << 20, 1 << 30)
# The machine that replaces a host has that host's address, and its name with this suffix.
REPLACEMENT_SUFFIX = "-replacement"
DEFAULT_SLACK_SECONDS = 2.0
QUEUE_TIMEOUT_PATTERN = re.compile(r"the queue timeout (of \S+ s )?expired")
TIME_RESOLUTION_SECONDS = 0.001  # `flockfork inspect` truncates its times.


def record_event(path: Path, kind: str, **fields: Any) -> None:
    """Appends one event. Threads and processes may share `path`."""
    line = "\n" + json.dumps({"kind": kind, "time": time.time(), **fields})
    with path.open("ab", buffering=0) as file:
        file.write(line.encode())


def read_file_events(path: Path) -> list[Event]:
    events = []
    for line in path.read_bytes().splitlines():
        with contextlib.suppress(json.JSONDecodeError):  # A SIGKILL can truncate a line.
            events.append(json.loads(line))
    return events


def read_events(directory: Path) -> list[Event]:
    events = [event for path in directory.rglob("*.jsonl") for event in read_file_events(path)]
    return sorted(events, key=lambda event: float(event["time"]))


def parse_time(text: str) -> float:
    """Converts a time of `flockfork inspect` to that of an event."""
    return datetime.fromisoformat(text).timestamp()


def parse_end_time(text: str | None) -> float:
    """Returns an upper bound of a time of `flockfork inspect`, which may not be recorded yet."""
    return parse_time(text) + TIME_RESOLUTION_SECONDS if text else math.inf


def get_node_name(host: str) -> str:
    """Returns the name by which the local pool and its faults know `host`."""
    return host.replace(REPLACEMENT_SUFFIX, "")


class EventList:
    """Events in order of time."""

    def __init__(self, events: Iterable[Event]) -> None:
        self.events = list(events)
        self._events_by_kind = group_events(self.events, "kind")

    def find_events(self, kind: str, **fields: Any) -> list[Event]:
        candidates = self._events_by_kind.get(kind, [])
        return [event for event in candidates if fields.items() <= event.items()]

    def find_event(self, kind: str, **fields: Any) -> Event | None:
        return next(iter(self.find_events(kind, **fields)), None)


@dataclass(frozen=True)
class Attempt:
    """One attempt of a clone, as the audit reports it."""

    clone_id: int
    number: int
    host: str
    state: str  # Every attempt but the last is "failed".
    failure_reason: str
    request_time: float  # The creation of the fork, or the end of the previous attempt.
    start_time: float  # Infinite if its host did not report it.
    end_time: float


def list_attempts(report: Event) -> list[Attempt]:
    attempts = []
    for member in report["members"]:
        request_time = parse_time(report["created_at"])
        for number, record in enumerate([*member["earlier_attempts"], member], start=1):
            attempt = Attempt(
                member["clone_id"],
                number,
                get_node_name(record["host"]),
                record.get("state", "failed"),
                record["failure_reason"],
                request_time,
                parse_end_time(record["started_at"]),
                parse_end_time(record["ended_at"]),
            )
            attempts.append(attempt)
            request_time = attempt.end_time
    return attempts


class Fork(EventList):
    """The events of one call of ff_fork, and those of the commands that named its fork ID."""

    def __init__(self, history: "History", guest_events: list[Event]) -> None:
        starts = [event for event in guest_events if event["kind"] == "member_start"]
        self.fork_id: str | None = starts[0]["fork_id"] if starts else None
        super().__init__(guest_events + history.command_events.get(self.fork_id, []))
        self.history = history
        self.call = self.find_events("fork_call")[0]
        self.start_time: float = self.call["time"]
        self.clone_ids: list[int] = starts[0]["clone_ids"] if starts else []
        self.clone_starts = [event for event in starts if event["member"] != 0]
        self.max_attempts: int = self.call["max_attempts"] or 3
        audit = self.find_event("inspect", is_audit=True, status=0)
        # The report of `flockfork inspect` after all faults have ended.
        self.audit: Event | None = audit["report"] if audit else None
        self.is_elastic: bool = self.call["is_elastic"]
        if self.is_elastic and self.audit:
            self.clone_ids = [member["clone_id"] for member in self.audit["members"]]

    @cached_property
    def attempts(self) -> list[Attempt]:
        return list_attempts(self.audit) if self.audit else []

    @cached_property
    def final_attempts(self) -> dict[int, Attempt]:
        return {attempt.clone_id: attempt for attempt in self.attempts}

    @cached_property
    def parent_host(self) -> str:
        """ANY_HOST if the history does not show it."""
        if self.audit:
            return get_node_name(self.audit["parent_host"])
        job_start = self.history.find_event("job_start", job=self.call["job"])
        job_host = job_start["host"] if job_start and not self.call.get("is_nested") else ANY_HOST
        return self.history.host_by_machine.get(self.call["machine"], job_host)

    @cached_property
    def clone_hosts(self) -> set[str]:
        """The hosts that may run this fork's clones. Empty if the history does not show them."""
        request = self.history.find_event("request", job=self.call["job"]) or {}
        hosts = request.get("clone_hosts") or self.history.settings.get("hosts") or []
        return {*hosts} - {self.parent_host}

    @cached_property
    def enclosing_attempt(self) -> Attempt | None:
        """The attempt that is the parent of this nested fork."""
        attempts = [
            attempt
            for fork in (self.history.forks if self.call.get("is_nested") else ())
            if fork.call["job"] == self.call["job"] and not fork.call.get("is_nested")
            for start in fork.clone_starts
            if start["machine"] == self.call["machine"] and start["time"] <= self.start_time
            if (attempt := fork.find_attempt(start))
        ]
        return attempts[-1] if attempts else None

    def find_attempt(self, event: Event) -> Attempt | None:
        """Returns the attempt that has recorded `event`."""
        identity = (event.get("member"), event.get("attempt"))
        return next((a for a in self.attempts if (a.clone_id, a.number) == identity), None)

    def get_last_running_time(self, start: Event) -> float:
        """Returns the last time at which the process of `start` was certainly a running attempt."""
        attempt = self.find_attempt(start)
        end_time = attempt.end_time - TIME_RESOLUTION_SECONDS if attempt else start["time"]
        return float(min(end_time, self._events_by_process[start["process"]][-1]["time"]))

    @cached_property
    def _events_by_process(self) -> dict[int, list[Event]]:
        return group_events(self.events, "process")


class Job:
    """A job that has recorded its request, with the audit's reports of its forks."""

    def __init__(self, history: "History", request: Event) -> None:
        name = request["job"]
        self.request = request
        # The output of `flockfork map` or of a Python guest. None for the C workload.
        self.outcome = history.find_event("map", job=name)
        self.error: str = (history.find_event("job_exit", job=name) or {"error": ""})["error"]
        # Those of the command and of its resident parent.
        self.hosts: list[str] = [
            start["host"]
            for job in (name, request["parent_name"])
            for start in history.find_events("job_start", job=job)
        ]
        fork_ids = {fork.fork_id for fork in history.forks if fork.call["job"] == name}
        self.inspections: list[Event] = [
            inspection
            for inspection in history.find_events("inspect", status=0)
            for report in [inspection["report"]]
            if name in (report["label"].removesuffix(".bam"), *report["command"].split())
            or report["fork_id"] in fork_ids
            or report["fork_id"] in self.error
        ]
        self.reports: list[Event] = [e["report"] for e in self.inspections if e["is_audit"]]

    @property
    def has_timed_out(self) -> bool:
        """Whether the job has reported the expiry of its queue timeout, and not too early."""
        if not self.outcome or not QUEUE_TIMEOUT_PATTERN.search(self.error):
            return False
        duration_seconds = self.outcome["time"] - self.outcome["call_time"]
        return bool(0 < self.request["queue_timeout_seconds"] <= duration_seconds)


class History(EventList):
    def __init__(self, events: Iterable[Event], clock_error_seconds: float = 0.0) -> None:
        """`clock_error_seconds` bounds the difference between the clocks of any two hosts."""
        super().__init__(events)
        self.clock_error_seconds = clock_error_seconds
        # The times of `flockfork inspect` are those of the daemons' clocks, with their offsets.
        offsets = [abs(probe["max_offset"]) for probe in self.find_events("clock_offset")]
        self.report_error_seconds: float = clock_error_seconds + max(offsets, default=0)
        self.settings: Event = self.find_event("settings") or {}
        # The time that the machine may add to a bound of the system, by scheduling a thread late.
        self.slack_seconds: float = self.settings.get("slack_seconds", DEFAULT_SLACK_SECONDS)
        self.faults = FaultLog(self.find_events("fault"), self.find_events("store_stall"))
        commands = [event for event in self.events if "fork" not in event]
        self.command_events = group_events(commands, "fork_id")
        self.forks = [Fork(self, group) for group in group_events(self.events, "fork").values()]

    def is_before(self, earlier_time: float, later_time: float) -> bool:
        """Whether the order of two times on different hosts is certain."""
        return earlier_time + self.clock_error_seconds < later_time

    @cached_property
    def jobs(self) -> list[Job]:
        return [Job(self, request) for request in self.find_events("request")]

    @cached_property
    def host_by_machine(self) -> dict[str, str]:
        """Maps the machine IDs that guests measure to the host names that Flockfork reports."""
        machines = {e["process"]: e["machine"] for e in self.find_events("member_start")}
        return {
            machines[event["process"]]: get_node_name(event["host"])
            for event in self.find_events("get_member", result=0)
            if (event["subject"], event["subject_attempt"]) == (event["member"], event["attempt"])
        }


def group_events(events: Iterable[Event], *keys: str) -> dict[Any, list[Event]]:
    """Groups the events that have all of `keys` by their value, or by the tuple of values."""
    groups = defaultdict(list)
    for event in events:
        if all(key in event for key in keys):
            values = tuple(event[key] for key in keys)
            groups[values if len(keys) > 1 else values[0]].append(event)
    return dict(groups)
