"""The queue and admission. These rules cover the jobs of every interface that record a request."""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import TypeVar

from promises.fault_log import (
    ANY_HOST,
    DAEMON_RESTART_KINDS,
    ETCD_OUTAGE_KIND,
    exclude_snapshot_kills,
)
from promises.history import (
    TIME_RESOLUTION_SECONDS,
    Attempt,
    Event,
    Fork,
    History,
    Job,
    group_events,
    list_attempts,
    parse_time,
)
from promises.rules.excuses import (
    is_isolated_beyond_lease,
    is_masked_by_standby,
    is_refused_by_drain,
    list_draining_hosts,
    may_lose_outcome,
)
from promises.rules.storage import has_storage_excuse

Item = TypeVar("Item")

MIN_DAEMON_WAIT_SECONDS = 15.0
MAX_START_SECONDS = 5.0  # Without a fault.


def find_overlaps(
    history: History, intervals: Iterable[tuple[float, float, Item]]
) -> Iterator[list[Item]]:
    """For the start of each interval, yields the items whose intervals certainly contain it."""
    active: list[tuple[float, Item]] = []
    for start_time, end_time, item in sorted(intervals, key=lambda interval: interval[0]):
        active.append((end_time, item))
        active = [entry for entry in active if history.is_before(start_time, entry[0])]
        yield [item for _, item in active]


def get_running_interval(
    history: History, fork: Fork | None, attempt: Attempt
) -> tuple[float, float]:
    """Returns an interval throughout which `attempt` occupied its host. It can be empty."""
    end_time = attempt.end_time - TIME_RESOLUTION_SECONDS
    if attempt.state == "succeeded":
        return attempt.start_time, end_time
    # A failed attempt's recorded end can be much later than the end of its process.
    if fork:
        start = fork.find_event("member_start", member=attempt.clone_id, attempt=attempt.number)
        return (start["time"], fork.get_last_running_time(start)) if start else (0, 0)
    faults = history.faults.list_faults(attempt.start_time, end_time)
    fault_times = [fault["start_time"] for fault in faults]
    return attempt.start_time, min([end_time - history.slack_seconds, *fault_times])


def _find_concurrent_attempts(history: History, key: str) -> Iterator[list[Event]]:
    """Yields the groups of attempts that ran at the same time, and have one value of `key`."""
    forks = {fork.fork_id: fork for fork in history.forks}
    attempts = [
        job.request | {"fork_id": report["fork_id"], "host": attempt.host, "interval": interval}
        for job in history.jobs
        for report in job.reports
        for attempt in list_attempts(report)
        for interval in [get_running_interval(history, forks.get(report["fork_id"]), attempt)]
        if interval[0] < interval[1]
    ]
    for group in group_events(attempts, key).values():
        yield from find_overlaps(history, [(e["interval"][0], e["interval"][1], e) for e in group])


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
    limits = dict.fromkeys(("max_clone_count", "core_count", "memory_limit_mib"), math.inf)
    settings = limits | history.settings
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


def _may_be_overtaken(history: History, older: Event, newer: Event) -> bool:
    """Whether `older` could not use the host that `newer` got, or may have failed a start then."""
    clone = newer["members"][0]
    host = (*clone["earlier_attempts"], clone)[0]["host"]  # A later attempt can be on any host.
    if host == older["parent_host"] or host not in (older["clone_hosts"] or [host]):
        return True
    admission_time = parse_time(newer["admitted_at"])
    times = (admission_time - history.slack_seconds, admission_time + history.slack_seconds)
    # A start that a fault interrupts is repeated, and only the last admission is recorded.
    start_deadline = min(parse_time(older["admitted_at"]), times[1] + MAX_START_SECONDS)
    times = (times[0], max(times[1], start_deadline))
    job_hosts = (*older["job_hosts"], *newer["job_hosts"])
    hosts = (*job_hosts, *(older["clone_hosts"] or [ANY_HOST]))
    return bool(
        exclude_snapshot_kills(history.faults.list_faults(*times, hosts), job_hosts)
        or history.faults.is_store_stalled(*times)
        or any({ANY_HOST, name} & {*hosts} for name in list_draining_hosts(history, *times))
    )


def check_queue_order(history: History) -> Iterator[object]:
    """A user's equal requests for one host are admitted oldest first."""
    keys = ("fork_id", "created_at", "admitted_at", "parent_host", "members")
    forks = [
        job.request | {"job_hosts": job.hosts} | {key: report[key] for key in keys}
        for job in history.jobs
        for report in job.reports
        if job.outcome and report["admitted_at"]
    ]
    for group in group_events(forks, "uid", "core_count", "memory_mib").values():
        for older, newer in itertools.permutations(group, 2):
            start_time, end_time = parse_time(older["created_at"]), parse_time(older["admitted_at"])
            if (
                start_time + history.slack_seconds < parse_time(newer["created_at"])
                and parse_time(newer["admitted_at"]) + history.slack_seconds < end_time
                and not _may_be_overtaken(history, older, newer)
            ):
                yield older, newer


def check_queue_timeout(history: History) -> Iterator[object]:
    """No fork is admitted after its queue timeout."""
    for job in history.jobs:
        timeout_seconds = job.request["queue_timeout_seconds"] or math.inf
        for report in (report for report in job.reports if report["admitted_at"]):
            start_time, end_time = map(parse_time, (report["created_at"], report["admitted_at"]))
            deadline = start_time + timeout_seconds
            is_late = end_time > deadline + history.slack_seconds
            if is_late and not history.faults.list_faults(deadline, end_time, job.hosts):
                yield job.request, report


def check_job_state(history: History) -> Iterator[object]:
    """The last fork of a successful job is listed as succeeded, even if it has lost clones."""
    for job in history.jobs:
        if not job.outcome or job.outcome["status"] != 0:
            continue
        for report in job.reports:
            times = (parse_time(report["created_at"]), job.outcome["time"])
            is_last = report["created_at"] == max(other["created_at"] for other in job.reports)
            if report["state"] == "succeeded":
                continue
            is_lost = may_lose_outcome(history, job.hosts[0], *times)
            is_lost |= is_isolated_beyond_lease(history, job.hosts[0], times[1])
            if is_last and not (is_lost and report["state"] == "unknown"):
                yield report
            if not is_last and not history.faults.list_faults(*times, job.hosts):
                yield "forked again without a fault", report


def _has_forked(history: History, job: Job, time: float) -> bool:
    """Whether ff_fork has returned to the job. The record of a fork can precede that."""
    has_output = job.outcome and job.outcome.get("is_piped") and job.outcome["digest"] != "0:0"
    reports = [inspection["report"] for inspection in job.inspections]
    return bool(has_output) or any(
        report["fork_id"] in job.error
        or parse_time(report["created_at"]) + history.slack_seconds < time
        for report in reports
        if report["phase"] != "preparing"
    )


def _may_fail_job(history: History, job: Job, faults: list[Event], end_time: float) -> bool:
    """Whether `faults`, those of etcd and the job's own hosts, excuse its failure."""
    fault_time = max((fault["start_time"] for fault in faults), default=end_time)
    if not _has_forked(history, job, fault_time) or job.request["interface"] == "python imap":
        return bool(faults)
    wait_seconds = max(job.request["queue_timeout_seconds"] or math.inf, MIN_DAEMON_WAIT_SECONDS)
    restarts = [
        fault
        for fault in faults
        if fault["host"] == job.hosts[0]
        and fault["action"] in DAEMON_RESTART_KINDS
        and fault["end_time"] - fault["start_time"] < wait_seconds
    ]
    if restarts:  # A new fork needs etcd and the parent.
        return restarts != faults
    faults = [fault for fault in faults if fault["action"] != ETCD_OUTAGE_KIND]
    if job.hosts[0] == job.hosts[-1]:
        return bool(faults)
    hosts = [attempt.host for report in job.reports for attempt in list_attempts(report)]
    return any(
        fault["host"] != job.hosts[-1]
        or not is_masked_by_standby(history, fault, job.inspections, end_time, hosts)
        for fault in faults
    )


def check_job_survives(history: History) -> Iterator[object]:
    """A job fails only by its queue timeout, or a fault of etcd or of its own or parent's host."""
    for job in history.jobs:
        if not job.outcome or job.outcome["status"] == 0 or job.has_timed_out:
            continue
        if has_storage_excuse(history, job.request["job"], job.error):
            continue
        start_time, end_time = job.outcome["call_time"], job.outcome["time"]
        faults = history.faults.list_faults(start_time, end_time, job.hosts)
        # A resident parent accepts jobs during a drain.
        is_new = not job.request["parent_name"] and not _has_forked(history, job, end_time)
        is_refused = is_new and is_refused_by_drain(history, job.outcome, job.error, job.hosts)
        if not is_refused and not _may_fail_job(history, job, faults, end_time):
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
