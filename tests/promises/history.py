"""The record of a run: one JSON object per line, in the *.jsonl files below one directory."""

import contextlib
import json
import math
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any

Event = dict[str, Any]

ANY_HOST = "all"
ORDERLY_RESTART_KIND = "restart"
STORE_HOSTS = ("store0", "store1", "store2")
# Each of these users runs one job, so no host has a cached page of theirs before it.
SINGLE_JOB_USER_IDS = range(1 << 20, 1 << 30)
# How long after its end a fault may still explain an error: leases, elections and reconnects.
RECOVERY_SECONDS = 10.0
QUEUE_EXIT_SECONDS = 2.0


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
        # A clone that fails while it waits for a page leaves no event, so only the audit is
        # certain to be later than the fork.
        self.end_time: float = audit["time"] if audit else math.inf
        self.is_elastic: bool = self.call["is_elastic"]
        if self.is_elastic and self.audit:
            self.clone_ids = [member["clone_id"] for member in self.audit["members"]]

    @cached_property
    def attempts(self) -> list[Attempt]:
        attempts = []
        for member in self.audit["members"] if self.audit else []:
            for number, record in enumerate([*member["earlier_attempts"], member], start=1):
                state, reason = record.get("state", "failed"), record["failure_reason"]
                attempts.append(Attempt(member["clone_id"], number, record["host"], state, reason))
        return attempts

    @cached_property
    def final_attempts(self) -> dict[int, Attempt]:
        return {attempt.clone_id: attempt for attempt in self.attempts}

    def get_attempt_limit(self, clone_id: int) -> int:
        """Not counted: a task's crash, an orderly daemon restart, an elastic fork's lost host."""
        exits = self.find_events("planned_exit", member=clone_id)
        uncounted_numbers = {event["attempt"] for event in exits if "task_id" in event}
        restarted_hosts = {
            fault["host"]
            for fault in self.history.find_events("fault", action=ORDERLY_RESTART_KIND)
            if self.max_attempts > 1 and self.start_time < fault["end_time"]
        }
        for attempt in self.attempts:
            is_host_lost = self.is_elastic and self.is_disturbed((attempt.host, *STORE_HOSTS))
            if attempt.clone_id == clone_id and (is_host_lost or attempt.host in restarted_hosts):
                uncounted_numbers.add(attempt.number)
        return self.max_attempts + len(uncounted_numbers)

    @property
    def is_killed(self) -> bool:
        return self.find_event("kill_call") is not None or self._has_queue_ended_clones

    @cached_property
    def _has_queue_ended_clones(self) -> bool:
        """Whether clones of a standalone queue may have outlived it by QUEUE_EXIT_SECONDS."""
        close = self.find_event("task_close_call")
        if not (self.call["is_ordered"] and close and self.find_event("task_output", result=0)):
            return False
        join = self.find_event("join")
        return not join or join["time"] - close["time"] >= QUEUE_EXIT_SECONDS

    def is_abort_error(self, call: Event) -> bool:
        """Whether `call` reports that a kill or the timeout has ended an elastic fork's wait."""
        if not self.is_elastic or self.clone_ids or "the fork was aborted" not in call["error"]:
            return False
        timeout_seconds = self.call["queue_timeout_ms"] / 1000
        return self.is_killed or bool(0 < timeout_seconds <= call["time"] - self.start_time)

    def is_disturbed(self, hosts: Collection[str] | None = None, until: float = math.inf) -> bool:
        """Whether a fault on one of `hosts` (default: any host) overlapped the fork."""
        return self.history.has_fault(self.start_time, min(until, self.end_time), hosts)

    def is_parent_disturbed(self, until: float = math.inf) -> bool:
        """Whether a fault hit the store or a host that the parent's pages depend on."""
        parent_host = self.history.host_by_machine.get(self.call["machine"])
        if parent_host is None or self.call.get("is_nested"):
            return self.is_disturbed(until=until)
        return self.is_disturbed((parent_host, *STORE_HOSTS), until)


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
        audits = history.find_events("inspect", is_audit=True, status=0)
        self.reports: list[Event] = [
            report
            for report in (audit["report"] for audit in audits)
            if name in (report["label"].removesuffix(".bam"), *report["command"].split())
            or report["fork_id"] in fork_ids
            or report["fork_id"] in self.error
        ]

    @property
    def has_timed_out(self) -> bool:
        """Whether the job has reported the expiry of its queue timeout, and not too early."""
        if not self.outcome or "the queue timeout of" not in self.error:
            return False
        duration_seconds = self.outcome["time"] - self.outcome["call_time"]
        return bool(0 < self.request["queue_timeout_seconds"] <= duration_seconds)


class History(EventList):
    def __init__(self, events: Iterable[Event], clock_error_seconds: float = 0.0) -> None:
        """`clock_error_seconds` bounds the difference between the clocks of any two hosts."""
        super().__init__(events)
        self.clock_error_seconds = clock_error_seconds
        commands = [event for event in self.events if "fork" not in event]
        self.command_events = group_events(commands, "fork_id")
        self.forks = [Fork(self, group) for group in group_events(self.events, "fork").values()]

    def is_before(self, earlier_time: float, later_time: float) -> bool:
        """Whether the order of two times on different hosts is certain."""
        return earlier_time + self.clock_error_seconds < later_time

    def has_fault(
        self, start_time: float, end_time: float, hosts: Collection[str] | None = None
    ) -> bool:
        return bool(self.list_faults(start_time, end_time, hosts))

    def list_faults(
        self, start_time: float, end_time: float, hosts: Collection[str] | None = None
    ) -> list[Event]:
        return [
            fault
            for fault in self.find_events("fault")
            if fault["start_time"] < end_time
            and start_time < fault["end_time"] + RECOVERY_SECONDS
            and (hosts is None or fault["host"] in (ANY_HOST, *hosts))
        ]

    @cached_property
    def jobs(self) -> list[Job]:
        return [Job(self, request) for request in self.find_events("request")]

    @cached_property
    def host_by_machine(self) -> dict[str, str]:
        """Maps the machine IDs that guests measure to the host names that Flockfork reports."""
        machines = {e["process"]: e["machine"] for e in self.find_events("member_start")}
        return {
            machines[event["process"]]: event["host"]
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
