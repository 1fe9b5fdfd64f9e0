"""The causes that docs/guarantees.md accepts for a failed attempt or a failed call."""

import math
from collections.abc import Collection, Sequence

from promises.fault_log import (
    ANY_HOST,
    DAEMON_RESTART_KINDS,
    ETCD_OUTAGE_KIND,
    HOST_KILL_KINDS,
    KILL_SNAPSHOTS_KIND,
    LEASE_SECONDS,
    ORDERLY_RESTART_KIND,
    exclude_snapshot_kills,
    has_kind,
    is_overlapping,
    list_outages,
)
from promises.history import Attempt, Event, Fork, History, get_node_name

QUEUE_EXIT_SECONDS = 2.0
PARENT_LOSS_SECONDS = LEASE_SECONDS + 5  # Member 0 fails once its lease has been expired for 5 s.
DEFAULT_SOURCE_TIMEOUT_SECONDS = 60
DAEMON_EXIT_KINDS = (*DAEMON_RESTART_KINDS, *HOST_KILL_KINDS)
# A memory server on a slow or lossy link is not lost, so no standby replaces it.
SERVER_LOSS_KINDS = (
    *DAEMON_EXIT_KINDS,
    KILL_SNAPSHOTS_KIND,
    "pause",
    "isolate",
    "isolate-inbound",
    "isolate-outbound",
)


def is_masked_by_standby(
    history: History,
    fault: Event,
    inspections: Sequence[Event],
    end_time: float,
    clone_hosts: Collection[str],
) -> bool:
    """Whether a standby was complete before `fault` of the parent's host, and had none itself."""
    earlier_inspections = [event for event in inspections if event["time"] < fault["start_time"]]
    if fault["action"] not in SERVER_LOSS_KINDS:
        return False
    for inspection in earlier_inspections:
        for standby in {*map(get_node_name, inspection["report"]["memory_servers"])}:
            hosts = (standby, fault["host"], *clone_hosts)
            faults = history.faults.list_faults(inspection["call_time"], end_time, hosts)
            faults = exclude_snapshot_kills(faults, [fault["host"]])
            if all(standby not in (other["host"], other.get("peer")) for other in faults):
                return True
    return False


def _find_enclosing_job_start(fork: Fork) -> Event | None:
    """The parent of a nested fork is a clone, whose unfetched pages are on the host of the job."""
    if not fork.call.get("is_nested"):
        return None
    return fork.history.find_events("job_start", job=fork.call["job"])[0]


def list_parent_hosts(fork: Fork) -> list[str]:
    """Returns the hosts with the parent's pages."""
    job_start = _find_enclosing_job_start(fork)
    return [fork.parent_host, job_start["host"]] if job_start else [fork.parent_host]


def list_parent_faults(fork: Fork, end_time: float, clone_hosts: Sequence[str] = ()) -> list[Event]:
    """Returns the faults of etcd, of `clone_hosts`, and of the hosts with the parent's pages."""
    job_start = _find_enclosing_job_start(fork)
    start_time = job_start["time"] if job_start else fork.start_time
    hosts = (*list_parent_hosts(fork), *clone_hosts)
    return fork.history.faults.list_faults(start_time, end_time, hosts)


def list_attempt_faults(fork: Fork, attempt: Attempt) -> list[Event]:
    """Returns the faults of etcd and of the host of `attempt` during that attempt."""
    return fork.history.faults.list_faults(attempt.request_time, attempt.end_time, [attempt.host])


def may_lose_parent(fork: Fork, end_time: float) -> bool:
    """Whether a fault can have ended member 0, and with it its messages, barriers and tasks."""
    faults = list_parent_faults(fork, end_time)
    host_faults = [fault for fault in faults if fault["action"] != ETCD_OUTAGE_KIND]
    outages = list_outages(faults, PARENT_LOSS_SECONDS)
    return bool(host_faults) and (
        has_kind(faults, *DAEMON_EXIT_KINDS)
        or any(is_overlapping(fault, *outage) for fault in host_faults for outage in outages)
        or _may_lose_enclosing_attempt(fork)
    )


def _may_lose_enclosing_attempt(fork: Fork) -> bool:
    attempt = fork.enclosing_attempt
    return attempt.state == "failed" if attempt else bool(fork.call.get("is_nested"))


def _list_source_faults(fork: Fork, attempt: Attempt) -> list[Event]:
    """Returns the faults between `attempt` and its pages or its standalone queue, also old ones."""
    inspections = fork.find_events("inspect", status=0)
    return [
        fault
        for fault in list_parent_faults(fork, attempt.end_time, [attempt.host])
        if fault.get("peer") or fault in list_parent_faults(fork, attempt.end_time)
        if fault["host"] != fork.parent_host
        or fork.call["is_ordered"]
        or not is_masked_by_standby(
            fork.history, fault, inspections, attempt.end_time, [attempt.host]
        )
    ]


def _may_lose_source(fork: Fork, attempt: Attempt) -> bool:
    """Whether the snapshot or the standalone queue can have ended before `attempt` did."""
    faults = _list_source_faults(fork, attempt)
    ends_with_parent = fork.call["is_ordered"] or fork.call.get("is_nested")
    return has_kind(faults, *DAEMON_EXIT_KINDS, KILL_SNAPSHOTS_KIND) or bool(
        faults and ends_with_parent and may_lose_parent(fork, attempt.end_time)
    )


def _list_source_interruptions(fork: Fork, attempt: Attempt) -> list[Event]:
    times = (attempt.request_time, attempt.end_time)
    return [fault for fault in _list_source_faults(fork, attempt) if is_overlapping(fault, *times)]


def may_lack_pages(fork: Fork, attempt: Attempt) -> bool:
    """Whether a fault can have cut `attempt` off from its pages or its standalone queue."""
    return _may_lose_source(fork, attempt) or bool(_list_source_interruptions(fork, attempt))


def may_lack_pages_for_restart(fork: Fork, attempt: Attempt) -> bool:
    """Whether the source can have ended, or been unreachable for source_timeout_seconds."""
    settings = fork.history.settings
    timeout_seconds = settings.get("source_timeout_seconds", DEFAULT_SOURCE_TIMEOUT_SECONDS)
    # Pages need no etcd.
    faults = [f for f in _list_source_interruptions(fork, attempt) if f["host"] != ANY_HOST]
    # The attempt ends during the outage. Only further faults without a gap delay that record.
    delaying_faults = faults + list_attempt_faults(fork, attempt)
    start_time = attempt.end_time - fork.history.slack_seconds
    for fault in sorted(delaying_faults, key=lambda fault: -float(fault["start_time"])):
        if is_overlapping(fault, start_time, attempt.end_time):
            start_time = min(start_time, fault["start_time"] - fork.history.slack_seconds)
    final_faults = [f for f in faults if is_overlapping(f, start_time, attempt.end_time)]
    return bool(list_outages(final_faults, timeout_seconds)) or _may_lose_source(fork, attempt)


def get_attempt_limit(fork: Fork, clone_id: int) -> int:
    """Not counted: a task's crash, an orderly daemon restart, an elastic fork's lost host."""
    exits = fork.find_events("planned_exit", member=clone_id)
    uncounted_numbers = {event["attempt"] for event in exits if "task_id" in event}
    for attempt in (attempt for attempt in fork.attempts if attempt.clone_id == clone_id):
        kinds = {fault["action"] for fault in list_attempt_faults(fork, attempt)}
        is_host_lost = fork.is_elastic and (kinds or may_lack_pages(fork, attempt))
        if is_host_lost or (fork.max_attempts > 1 and ORDERLY_RESTART_KIND in kinds):
            uncounted_numbers.add(attempt.number)
    return fork.max_attempts + len(uncounted_numbers)


def get_kill_time(fork: Fork) -> float:
    """Returns the earliest time at which ff_kill_clones or a completed queue may end a clone."""
    if kill := fork.find_event("kill_call"):
        return float(kill["time"] - fork.history.report_error_seconds)
    close = fork.find_event("task_close_call")
    if not (fork.call["is_ordered"] and close and fork.find_event("task_output", result=0)):
        return math.inf
    receipts = [event for event in fork.find_events("task_output") if "task_id" in event]
    completion_time = max([close["time"], *(receipt["call_time"] for receipt in receipts)])
    return float(completion_time + QUEUE_EXIT_SECONDS - fork.history.report_error_seconds)


def may_be_killed(fork: Fork, attempt: Attempt) -> bool:
    """Whether a kill, or the time limit after its queue's end or its dismissal, ended `attempt`."""
    if get_kill_time(fork) <= attempt.end_time:
        return True
    identity = {"member": attempt.clone_id, "attempt": attempt.number}
    has_exit_timeout = fork.is_elastic and fork.call["is_ordered"]
    if not (has_exit_timeout and fork.find_event("task_claim", result=0, **identity)):
        return False
    # The dismissal follows the clone's last claim of a task, but can interrupt a redundant run.
    claim_times = [e["call_time"] for e in fork.find_events("task_claim", result=1, **identity)]
    idle_time = max([fork.find_events("member_start", **identity)[0]["time"], *claim_times])
    kill_time = idle_time + QUEUE_EXIT_SECONDS - fork.history.report_error_seconds
    return bool(kill_time <= attempt.end_time)


def _has_raced_with_collapse(fork: Fork, attempt: Attempt) -> bool:
    """docs/paging.md lets a move fail the attempt if its destination just becomes a huge page."""
    call = fork.find_event("remap_call", member=attempt.clone_id, attempt=attempt.number)
    return bool(call) and "at the instant at which it became a huge page" in attempt.failure_reason


def has_external_cause(fork: Fork, attempt: Attempt) -> bool:
    """Whether a kill or a fault that began before the end of `attempt` may have ended it."""
    has_fault = list_attempt_faults(fork, attempt) or may_lack_pages(fork, attempt)
    return any((has_fault, may_be_killed(fork, attempt), _has_raced_with_collapse(fork, attempt)))


def may_lose_outcome(history: History, host: str, start_time: float, end_time: float) -> bool:
    """Whether the daemon of a queue that completed in the interval ended before it reached etcd."""
    faults = history.faults
    end_time += history.slack_seconds
    while not faults.has_fault_of_kind(start_time, end_time, host, DAEMON_EXIT_KINDS):
        times = (end_time - history.slack_seconds, end_time)
        if not faults.list_faults(*times, [host]) and not faults.is_store_delayed(*times):
            return False
        end_time += 1  # The daemon repeats its write until it reaches etcd.
    return True


def is_isolated_beyond_lease(history: History, host: str, time: float) -> bool:
    """Whether `time` is within an isolation of `host` that has lasted at least a lease."""
    return any(
        fault["host"] == host
        and fault["action"].startswith("isolate")
        and fault["start_time"] <= time <= fault["end_time"]
        and fault["end_time"] - fault["start_time"] >= LEASE_SECONDS
        for fault in history.faults.list_faults(time, time, [host])
    )


def list_draining_hosts(history: History, start_time: float, end_time: float) -> set[str]:
    """Returns the hosts that may have been draining at some time of the interval."""
    return {
        drain["host"]
        for drain in history.find_events("drain")
        if drain["call_time"] < end_time and start_time < drain["time"] + history.slack_seconds
    }


def is_refused_by_drain(history: History, call: Event, error: str, hosts: Collection[str]) -> bool:
    """Whether `error` names one of `hosts` as draining, and that host was during `call`."""
    return any(
        f"host {host} is draining and starts no new fork" in get_node_name(error)
        for host in list_draining_hosts(history, call["call_time"], call["time"])
        if host in hosts or ANY_HOST in hosts
    )
