"""Which error a call may return, and when."""

import errno
from collections.abc import Iterator

from promises.fault_log import ANY_HOST
from promises.history import QUEUE_TIMEOUT_PATTERN, Event, Fork, parse_end_time, parse_time
from promises.rules.excuses import (
    get_kill_time,
    has_external_cause,
    is_refused_by_drain,
    list_draining_hosts,
    list_parent_faults,
)

DEFAULT_TIMEOUT_MS = 5000
# The errors that flockfork.h allows in a pool without faults.
PERMITTED_ERRORS = {
    "barrier": (errno.EHOSTDOWN,),
    "clone_list": (),
    "commit": (errno.EALREADY,),
    "get_member": (),
    "join": (),
    "kill": (),
    "read_result": (errno.ENOENT,),
    "receive": (errno.ETIMEDOUT,),
    "send": (errno.EHOSTDOWN,),
    "task_claim": (),
    "task_end": (),
    "task_output": (errno.ECANCELED,),
    "task_submit": (),
}
# Of any call whose daemon is down, or cannot reach etcd.
DAEMON_ERRORS = (errno.ECONNREFUSED, errno.ECONNRESET, errno.ETIMEDOUT)
# Of any call of a member that is being ended, or whose task queue is lost.
ENDED_MEMBER_ERRORS = (*DAEMON_ERRORS, errno.ECANCELED, errno.EHOSTDOWN, errno.ESTALE)
# Of the calls that depend on further hosts: those of replicas, of a destination, or of all clones.
REMOTE_FAULT_ERRORS = {
    "commit": (errno.ENOSPC, errno.ETIMEDOUT),
    "read_result": (errno.ETIMEDOUT,),
    "send": (errno.ETIMEDOUT,),
    "task_end": (errno.ENOSPC,),
    "task_output": (errno.EHOSTDOWN,),
    "task_submit": (errno.EHOSTDOWN, errno.ENOSPC),
}


def _count_concurrent_forks(fork: Fork, end_time: float) -> int:
    """Returns an upper bound on the other forks that held or awaited hosts during the call."""
    history = fork.history
    start_time = fork.start_time - history.slack_seconds
    reports = [event["report"] for event in history.find_events("inspect", is_audit=True, status=0)]
    listed_count: int = sum(
        report["fork_id"] != fork.fork_id
        and parse_time(report["created_at"]) < end_time
        and start_time < parse_end_time(report["finished_at"])
        for report in reports
    )
    # A fork that is not committed is not listed, but can have had reservations.
    unlisted_count: int = sum(
        other.start_time < end_time and start_time < other.events[-1]["time"]
        for other in history.forks
        if not other.audit and other is not fork
    )
    return listed_count + unlisted_count


def may_lack_hosts(fork: Fork, end_time: float) -> bool:
    """Whether faults, drains or other forks can have left `fork` too few hosts."""
    history = fork.history
    if "max_clone_count" not in history.settings:  # The capacity of the pool is unknown.
        return True
    # Stated resources or a large image let one clone fill a host.
    is_small = "memory_limit_mib" in history.settings
    host_capacity = 1 if is_small else history.settings["max_clone_count"]
    return bool(
        history.faults.list_faults(fork.start_time, end_time)
        or list_draining_hosts(history, fork.start_time, end_time)
        or _count_concurrent_forks(fork, end_time) >= host_capacity
    )


def _is_fork_error_permitted(fork: Fork, outcome: Event, has_expired: bool) -> bool:
    history = fork.history
    times = (fork.start_time, outcome["time"])
    has_fault = bool(history.faults.list_faults(*times))
    is_short = 0 < fork.call["timeout_ms"] < DEFAULT_TIMEOUT_MS
    if -outcome["result"] in DAEMON_ERRORS and list_parent_faults(fork, outcome["time"]):
        return True
    if outcome["result"] == -errno.ETIMEDOUT:
        # A wait in the queue can leave too little time for the start.
        may_have_waited = bool(history.settings) and may_lack_hosts(fork, outcome["time"])
        return has_expired and (has_fault or is_short or may_have_waited)
    if outcome["result"] != -errno.EAGAIN:
        return False
    if "starts no new fork" in outcome["error"]:
        return is_refused_by_drain(history, outcome, outcome["error"], [fork.parent_host])
    if is_short and has_expired and _count_concurrent_forks(fork, outcome["time"]):
        return True  # A host declines a fork that collides with another, even if it has room.
    # A fork waits for busy hosts until its timeout, but not for those that are down or draining.
    may_end_early = has_fault or bool(list_draining_hosts(history, *times))
    return (has_expired or may_end_early) and may_lack_hosts(fork, outcome["time"])


def check_fork_outcome(fork: Fork) -> Iterator[object]:
    """ff_fork keeps its timeout, and without a fault it fails only for lack of room."""
    history = fork.history
    for outcome in fork.find_events("fork"):
        deadline = outcome["call_time"] + (fork.call["timeout_ms"] or DEFAULT_TIMEOUT_MS) / 1000
        if outcome["time"] > deadline + history.slack_seconds and not (
            list_parent_faults(fork, outcome["time"])
            or history.faults.is_store_delayed(deadline, outcome["time"])
        ):
            yield "late", outcome
        has_expired = outcome["time"] >= deadline
        if outcome["result"] < 0 and not _is_fork_error_permitted(fork, outcome, has_expired):
            yield fork.call, outcome


def is_abort_error(fork: Fork, call: Event) -> bool:
    """Whether `call` reports that a kill, the timeout or a fault ended an elastic fork's wait."""
    error = call["error"]
    is_abort = "the fork was aborted" in error or QUEUE_TIMEOUT_PATTERN.search(error)
    if not fork.is_elastic or fork.clone_ids or not is_abort:
        return False
    timeout_seconds = fork.call["queue_timeout_ms"] / 1000
    return bool(
        get_kill_time(fork) <= call["time"]
        or 0 < timeout_seconds <= call["time"] - fork.start_time
        or list_parent_faults(fork, call["time"])
    )


def _is_error_excused(fork: Fork, call: Event) -> bool:
    faults = fork.history.faults
    times = (fork.start_time, call["time"])
    if -call["result"] in REMOTE_FAULT_ERRORS.get(call["kind"], ()):
        start_time = call["call_time"] if call["result"] == -errno.ETIMEDOUT else fork.start_time
        kinds = {fault["action"] for fault in faults.list_faults(start_time, call["time"])}
        if call["result"] == -errno.ENOSPC:
            kinds &= {"fill-disk", "external"}
        if kinds:
            return True
    if -call["result"] not in ENDED_MEMBER_ERRORS:
        return False
    if not call.get("member"):
        return bool(list_parent_faults(fork, call["time"]))
    attempt = fork.find_attempt(call)
    hosts = [attempt.host if attempt else ANY_HOST]
    if "task" in call.get("name", call["kind"]):  # No standby replaces the queue.
        hosts.append(fork.parent_host)
    return bool(
        faults.list_faults(*times, hosts)
        or get_kill_time(fork) <= call["time"]
        or (attempt and attempt.state == "failed" and has_external_cause(fork, attempt))
    )


def check_errors(fork: Fork) -> Iterator[object]:
    """Invalid calls are refused, and each error is one that is documented for its cause."""
    for call in fork.find_events("contract"):
        if call["result"] != call["expected"] and not _is_error_excused(fork, call):
            yield call
    for kind, permitted_errors in PERMITTED_ERRORS.items():
        for call in fork.find_events(kind):
            if call["result"] >= 0 or is_abort_error(fork, call):
                continue
            is_permitted = -call["result"] in permitted_errors or _is_error_excused(fork, call)
            if not call["error"] or not is_permitted:
                yield call


RULES = (check_fork_outcome, check_errors)
