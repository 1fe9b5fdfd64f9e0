"""The rules that concern whole jobs or the pool, and not one fork."""

import signal
from collections.abc import Iterator

from promises.history import Event, History, group_events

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
    started_jobs = {event["job"] for event in history.find_events("fork_call")}
    for job_exit in history.find_events("job_exit"):
        if job_exit["job"] in started_jobs and job_exit["status"] not in (0, *KILLED_STATUSES):
            yield job_exit


def check_map_output(history: History) -> Iterator[object]:
    """P4: `flockfork map` exits 0 only with each task once and in order, and else by a fault."""
    expired_jobs = {job.request["job"] for job in history.jobs if job.has_timed_out}
    for job in history.find_events("map"):
        if job["status"] == 0 and job["digest"] != job["expected_digest"]:
            yield job
        elif job["digest"] not in (job["expected_digest"], job["failure_digest"]):
            yield "a failed job changed the existing file, or piped wrong bytes", job
        if job["status"] != 0 and not history.has_fault(job["call_time"], job["time"]):
            job_exit = history.find_events("job_exit", job=job["job"])[0]
            is_refused = _is_refused_by_drain(history, job, job_exit["error"])
            if not is_refused and job["job"] not in expired_jobs:
                yield job, job_exit


def _is_refused_by_drain(history: History, job: Event, error: str) -> bool:
    return any(
        f"host {drain['host']} is draining and starts no new fork" in error
        and drain["call_time"] < job["time"]
        and job["call_time"] < drain["time"]
        for drain in history.find_events("drain")
    )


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
    check_admission,
    check_pool_recovers,
    check_no_leak,
)
