"""The queue and admission. These rules cover the jobs of every interface that record a request."""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import TypeVar

from promises.history import STORE_HOSTS, Event, History, Job, group_events, parse_time

Item = TypeVar("Item")

SCHEDULING_SLACK_SECONDS = 2.0
# A job gives its daemon 15 s, in which the daemon must also register and capture.
MAX_DAEMON_DOWNTIME_SECONDS = 10.0
DAEMON_FAULT_KINDS = ("kill-daemon", "restart")


def find_overlaps(
    history: History, intervals: Iterable[tuple[float, float, Item]]
) -> Iterator[list[Item]]:
    """For the start of each interval, yields the items whose intervals certainly contain it."""
    active: list[tuple[float, Item]] = []
    for start_time, end_time, item in sorted(intervals, key=lambda interval: interval[0]):
        active.append((end_time, item))
        active = [entry for entry in active if history.is_before(start_time, entry[0])]
        yield [item for _, item in active]


def _list_successful_attempts(job: Job) -> Iterator[Event]:
    """A failed attempt's recorded end can be much later than the end of its process."""
    for report in job.reports:
        for member in report["members"]:
            if member["state"] == "succeeded" and member["started_at"] and member["ended_at"]:
                fields = {key: member[key] for key in ("host", "started_at", "ended_at")}
                yield job.request | fields | {"fork_id": report["fork_id"]}


def _find_concurrent_attempts(history: History, key: str) -> Iterator[list[Event]]:
    """Yields the groups of attempts that ran at the same time, and have one value of `key`."""
    attempts = itertools.chain.from_iterable(map(_list_successful_attempts, history.jobs))
    for group in group_events(attempts, key).values():
        intervals = [(parse_time(e["started_at"]), parse_time(e["ended_at"]), e) for e in group]
        yield from find_overlaps(history, intervals)


def check_clone_hosts(history: History) -> Iterator[object]:
    """A job's fork belongs to its user, and has clones and standbys only on its clone hosts."""
    for job in history.jobs:
        for report in job.reports:
            members = report["members"]
            attempts = itertools.chain(members, *(member["earlier_attempts"] for member in members))
            hosts = {attempt["host"] for attempt in attempts if attempt["host"]}
            standbys = {*report["memory_servers"], *report["filling_standbys"]}
            other_hosts = (hosts | standbys) - {*job.request["clone_hosts"], report["parent_host"]}
            if report["parent_host"] in hosts or (job.request["clone_hosts"] and other_hosts):
                yield job.request, report
            if report["owner_uid"] != job.request["uid"]:
                yield job.request, report


def check_stated_resources(history: History) -> Iterator[object]:
    """The clones of a host stay within its max_clone_count, core_count and memory_limit_mib."""
    if not (settings := history.find_event("settings")):
        return
    for attempts in _find_concurrent_attempts(history, "host"):
        core_count = sum(attempt["core_count"] or 1 for attempt in attempts)
        has_stated_cores = any(attempt["core_count"] for attempt in attempts)
        if (
            len(attempts) > settings["max_clone_count"]
            or (has_stated_cores and core_count > settings["core_count"])
            or sum(attempt["memory_mib"] for attempt in attempts) > settings["memory_limit_mib"]
        ):
            yield attempts


def check_fork_width(history: History) -> Iterator[object]:
    """A fork runs at most clone_count clones at a time, each on a host of its own."""
    for attempts in _find_concurrent_attempts(history, "fork_id"):
        host_count = len({attempt["host"] for attempt in attempts})
        if attempts and len(attempts) > min(host_count, attempts[0]["clone_count"]):
            yield attempts


def check_queue_order(history: History) -> Iterator[object]:
    """Without a fault, a user's equal requests for one host are admitted oldest first."""
    forks = [
        job.request | {key: report[key] for key in ("fork_id", "created_at", "admitted_at")}
        for job in history.jobs
        for report in job.reports
        if job.outcome and report["admitted_at"] and not job.request["clone_hosts"]
    ]
    for group in group_events(forks, "uid", "core_count", "memory_mib").values():
        for older, newer in itertools.permutations(group, 2):
            start_time, end_time = parse_time(older["created_at"]), parse_time(older["admitted_at"])
            if (
                start_time + SCHEDULING_SLACK_SECONDS < parse_time(newer["created_at"])
                and parse_time(newer["admitted_at"]) + SCHEDULING_SLACK_SECONDS < end_time
                and not history.has_fault(start_time, end_time)
            ):
                yield older, newer


def check_queue_timeout(history: History) -> Iterator[object]:
    """No fork is admitted after its queue timeout."""
    for job in history.jobs:
        timeout_seconds = job.request["queue_timeout_seconds"] or math.inf
        for report in (report for report in job.reports if report["admitted_at"]):
            start_time, end_time = map(parse_time, (report["created_at"], report["admitted_at"]))
            is_late = end_time - start_time > timeout_seconds + SCHEDULING_SLACK_SECONDS
            if is_late and not history.has_fault(start_time, end_time, (*job.hosts, *STORE_HOSTS)):
                yield job.request, report


def check_job_state(history: History) -> Iterator[object]:
    """The fork of a successful job is listed as succeeded, even if it has lost clones."""
    for job in history.jobs:
        if job.outcome and job.outcome["status"] == 0:
            times = (job.outcome["call_time"], job.outcome["time"] + SCHEDULING_SLACK_SECONDS)
            if not history.has_fault(*times, (*job.hosts, *STORE_HOSTS)):
                yield from (report for report in job.reports if report["state"] != "succeeded")


def _is_survivable(job: Job, fault: Event) -> bool:
    """Whether `fault` is a short restart of the daemon of a job that can fork again."""
    return (
        job.request["interface"] in ("map", "sort", "python map")
        and fault["action"] in DAEMON_FAULT_KINDS
        and fault["end_time"] - fault["start_time"] < MAX_DAEMON_DOWNTIME_SECONDS
        and any(
            parse_time(report["created_at"]) + SCHEDULING_SLACK_SECONDS < fault["start_time"]
            for report in job.reports
        )
    )


def check_job_survives(history: History) -> Iterator[object]:
    """A job fails only by its queue timeout, or a fault of etcd or of its own or parent's host."""
    for job in history.jobs:
        if not job.outcome or job.outcome["status"] == 0 or job.has_timed_out:
            continue
        start_time, end_time = job.outcome["call_time"], job.outcome["time"]
        faults = history.list_faults(start_time, end_time, (*job.hosts, *STORE_HOSTS))
        is_excused = len(faults) > 1 or any(not _is_survivable(job, fault) for fault in faults)
        if not is_excused and "is draining" not in job.error:  # check_map_output covers drains.
            yield job.error, job.request, faults


RULES = (
    check_clone_hosts,
    check_stated_resources,
    check_fork_width,
    check_queue_order,
    check_queue_timeout,
    check_job_state,
    check_job_survives,
)
