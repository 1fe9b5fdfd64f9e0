"""The rules that concern whole jobs or the pool, and not one fork."""

import math
import os
import signal
from collections.abc import Iterator

from promises.fault_log import HOST_KILL_KINDS
from promises.history import Event, History, group_events, list_attempts
from promises.rules.queue import get_running_interval

KILLED_STATUSES = (-signal.SIGKILL, 128 + signal.SIGKILL)


def check_unique_fork_ids(history: History) -> Iterator[object]:
    """No two forks have the same fork ID."""
    for starts in group_events(history.find_events("member_start", member=0), "fork_id").values():
        if len(starts) > 1:
            yield starts


def check_forks_end(history: History) -> Iterator[object]:
    """Every parent returns from its calls, and every fork is listed and becomes final."""
    yield from history.find_events("job_timeout")
    for inspection in history.find_events("inspect", is_audit=True):
        if inspection["status"] != 0 or inspection["report"]["state"] in ("queued", "running"):
            yield inspection
    for fork in history.forks:
        is_committed = fork.clone_starts if fork.is_elastic else fork.fork_id
        if is_committed and not fork.find_event("inspect", is_audit=True):
            yield "absent from `flockfork forks`", fork.fork_id


def check_parents_survive(history: History) -> Iterator[object]:
    """A parent that called ff_fork ends normally or by a planned SIGKILL, never by a crash."""
    yield from history.find_events("workload_error")
    yield from history.find_events("job_exit", status=os.EX_IOERR)  # It could record nothing.
    started_jobs = {event["job"] for event in history.find_events("fork_call")}
    for job_exit in history.find_events("job_exit"):
        if job_exit["job"] in started_jobs and job_exit["status"] != 0:
            if job_exit["status"] not in KILLED_STATUSES or not _is_kill_planned(history, job_exit):
                yield job_exit


def _is_kill_planned(history: History, job_exit: Event) -> bool:
    job = job_exit["job"]
    start = history.find_events("job_start", job=job)[0]
    times = (start["time"], job_exit["time"])
    return bool(
        history.find_event("planned_exit", job=job, member=0, status=-signal.SIGKILL)
        or history.find_event("job_timeout", job=job)  # check_forks_end reports it.
        or history.faults.has_fault_of_kind(*times, start["host"], HOST_KILL_KINDS)
    )


def check_map_output(history: History) -> Iterator[object]:
    """P4: `flockfork map` exits 0 only with each task once and in order."""
    for job in history.find_events("map"):
        if job["status"] == 0 and job["digest"] != job["expected_digest"]:
            yield job
        elif job["digest"] not in (job["expected_digest"], job["failure_digest"]):
            yield "a failed job changed the existing file, or piped wrong bytes", job


def check_detached_parents(history: History) -> Iterator[object]:
    """Once faults end, each parent that `serve --detach` has confirmed has two replicas."""
    for call in history.find_events("detach", status=0):
        if not history.find_event("parent_audit", name=call["name"], replica_count=2):
            yield call, history.find_event("parent_audit", name=call["name"])


def check_drained_hosts(history: History) -> Iterator[object]:
    """A draining host gets no clone or restart, and runs none once `drain` has returned."""
    reports = [event["report"] for event in history.find_events("inspect", is_audit=True, status=0)]
    attempts = [(report, attempt) for report in reports for attempt in list_attempts(report)]
    forks = {fork.fork_id: fork for fork in history.forks}
    for drain in history.find_events("drain", is_confirmed=True):
        for report, attempt in attempts:
            # A restart can get a host that was reserved for a sibling's, slightly earlier.
            request_time = attempt.request_time - history.slack_seconds * (attempt.number > 1)
            is_new = history.is_before(drain["start_time"], request_time)
            interval = get_running_interval(history, forks.get(report["fork_id"]), attempt)
            has_outlasted = interval[1] > max(interval[0], drain.get("idle_time", math.inf))
            has_started = min(attempt.start_time, attempt.end_time) < drain["end_time"]
            if attempt.host == drain["host"] and has_started and (is_new or has_outlasted):
                yield drain, report["fork_id"], attempt


def check_forgotten_hosts(history: History) -> Iterator[object]:
    """No result counts a replica on a host that has been forgotten and replaced."""
    for absence in history.find_events("host_absence"):
        for inspection in history.find_events("inspect", status=0):
            is_later = absence["start_time"] < inspection["call_time"]
            if is_later and inspection["time"] < absence["time"]:
                for member in inspection["report"]["members"]:
                    if member["result"] and absence["host"] in member["result"]["replica_hosts"]:
                        yield absence, inspection["report"]["fork_id"], member


def check_admission(history: History) -> Iterator[object]:
    """No host runs more than max_clone_count clones at once."""
    if not (settings := history.find_event("settings")):
        return
    events_by_process = group_events(history.events, "process")
    starts = [start for fork in history.forks for start in fork.clone_starts]
    for host_starts in group_events(starts, "machine").values():
        end_times: list[float] = []
        for start in sorted(host_starts, key=lambda event: float(event["time"])):
            end_times = [end_time for end_time in end_times if end_time > start["time"]]
            end_times.append(events_by_process[start["process"]][-1]["time"])
            if len(end_times) > settings["max_clone_count"]:
                yield start, len(end_times)


def check_pool_recovers(history: History) -> Iterator[object]:
    """Every daemon survives, and every host regains its replicas and its whole capacity."""
    yield from history.find_events("recovery_failure")


def check_no_leak(history: History) -> Iterator[object]:
    """No process, snapshot, reservation, group membership or result file outlives its fork."""
    yield from history.find_events("leak")


RULES = (
    check_unique_fork_ids,
    check_forks_end,
    check_parents_survive,
    check_map_output,
    check_detached_parents,
    check_drained_hosts,
    check_forgotten_hosts,
    check_admission,
    check_pool_recovers,
    check_no_leak,
)
