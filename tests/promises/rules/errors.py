"""Which error a call may return, and when."""

import errno
from collections.abc import Iterator
from dataclasses import replace

from promises.fault_log import (
    ANY_HOST,
    DAEMON_RESTART_KINDS,
    KILL_SNAPSHOTS_KIND,
    REACHABLE_HOST_KINDS,
    exclude_snapshot_kills,
    has_kind,
    is_overlapping,
    list_outages,
)
from promises.history import QUEUE_TIMEOUT_PATTERN, Event, Fork
from promises.rules.capacity import (
    get_min_host_capacity,
    list_competing_forks,
    list_delaying_hosts,
    may_lack_hosts,
    may_lack_usable_hosts,
)
from promises.rules.excuses import (
    DAEMON_EXIT_KINDS,
    get_kill_time,
    has_external_cause,
    is_refused_by_drain,
    list_parent_faults,
    list_parent_hosts,
    may_lose_parent,
)

DAEMON_WAIT_SECONDS = 30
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
# The calls that a parent repeats after a restart of its daemon.
REPEATABLE_CALL_KINDS = ("clone_list", "get_member", "join", "kill", "read_result")
# The calls that never return these errors of ENDED_MEMBER_ERRORS, whatever the fault.
EXCLUDED_CALL_KINDS = {
    errno.EHOSTDOWN: (*REPEATABLE_CALL_KINDS, "commit"),
    errno.ESTALE: (*REPEATABLE_CALL_KINDS, "task_claim", "task_end", "task_output", "task_submit"),
}


def _is_fork_error_permitted(fork: Fork, outcome: Event, has_expired: bool) -> bool:
    end_time = outcome["time"]
    parent_faults = list_parent_faults(fork, end_time)
    has_fault = any(is_overlapping(fault, fork.start_time, end_time) for fault in parent_faults)
    if outcome["result"] == -errno.ECONNREFUSED:
        return has_kind(parent_faults, *DAEMON_EXIT_KINDS)
    if -outcome["result"] in DAEMON_ERRORS and (has_fault or _may_lose_snapshot(fork, end_time)):
        return True
    # A host that has recovered before this time has recovered in time.
    recent_time = max(fork.start_time, end_time - DEFAULT_TIMEOUT_MS / 1000)
    if outcome["result"] == -errno.ETIMEDOUT:
        faults = fork.history.faults
        is_short = 0 < fork.call["timeout_ms"] < DEFAULT_TIMEOUT_MS
        # A wait in the queue, or the transfers of other forks, can leave too little time.
        is_busy = len(list_competing_forks(fork, end_time)) >= get_min_host_capacity(fork) > 0
        has_waited = fork.history.settings and may_lack_hosts(fork, end_time, recent_time)
        times, hosts = (recent_time, end_time), list_delaying_hosts(fork, end_time)
        is_delayed = faults.list_faults(*times, hosts) or faults.is_link_delayed(*times, hosts)
        return has_expired and any((is_delayed, is_short, is_busy, has_waited))
    if outcome["result"] != -errno.EAGAIN:
        return False
    if "starts no new fork" in outcome["error"]:
        return is_refused_by_drain(fork.history, outcome, outcome["error"], [fork.parent_host])
    # A fork waits for busy hosts until its timeout, but not for those that are down or draining.
    if has_expired:
        return may_lack_hosts(fork, end_time, recent_time)
    return may_lack_usable_hosts(fork, end_time)


def _may_lose_snapshot(fork: Fork, end_time: float) -> bool:
    is_killed = has_kind(list_parent_faults(fork, end_time), KILL_SNAPSHOTS_KIND)
    return is_killed or may_lose_parent(fork, end_time)


def check_fork_outcome(fork: Fork) -> Iterator[object]:
    """ff_fork keeps its timeout, and without a fault it fails only for lack of room."""
    history = fork.history
    for outcome in fork.find_events("fork"):
        deadline = outcome["call_time"] + (fork.call["timeout_ms"] or DEFAULT_TIMEOUT_MS) / 1000
        times = (outcome["time"] - history.slack_seconds, outcome["time"])
        if outcome["time"] > deadline + history.slack_seconds and not (
            any(is_overlapping(fault, *times) for fault in list_parent_faults(fork, times[1]))
            or history.faults.is_store_delayed(*times)
            or history.faults.is_link_delayed(*times, [fork.parent_host])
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
        or _may_lose_snapshot(fork, call["time"])
    )


def _has_remote_cause(fork: Fork, call: Event) -> bool:
    """Whether a fault of a replica's host, of the destination or of all clones explains `call`."""
    faults = fork.history.faults
    kind, times = call["kind"], (call["call_time"], call["time"])
    if call["result"] == -errno.ENOSPC and kind in ("commit", "task_end", "task_submit"):
        host = ANY_HOST if kind == "commit" else fork.parent_host
        return has_kind(faults.list_faults(*times, [host]), "fill-disk")
    if call["result"] == -errno.ETIMEDOUT and kind == "send":
        members = (call["member"], call["destination"])
        hosts = [attempt.host for attempt in fork.attempts if attempt.clone_id in members]
        return bool(faults.list_faults(*times, [fork.parent_host, *hosts]))
    if call["result"] == -errno.ETIMEDOUT and kind in ("commit", "read_result"):
        # Another host replaces one replica's, and either replica serves a read.
        host_faults = exclude_snapshot_kills(faults.list_faults(*times), list_parent_hosts(fork))
        ignored_kinds = REACHABLE_HOST_KINDS if kind == "read_result" else ()
        return len({f["host"] for f in host_faults if f["action"] not in ignored_kinds}) > 1
    if call["result"] == -errno.EHOSTDOWN and kind in ("task_output", "task_submit"):
        end_time = call["time"] + fork.history.slack_seconds
        return all(attempt.end_time < end_time for attempt in fork.attempts) and any(
            attempt.state == "failed" and has_external_cause(fork, attempt)
            for attempt in fork.attempts
        )
    return False


def may_fail_parent_call(fork: Fork, call: Event) -> bool:
    """Whether a fault of etcd or the parent's host was in progress, or has had a lasting effect."""
    times = (call["call_time"], call["time"])
    faults = [f for f in list_parent_faults(fork, call["time"]) if is_overlapping(f, *times)]
    if call["kind"] in REPEATABLE_CALL_KINDS and not fork.call.get("is_nested"):
        has_other_fault = any(fault["action"] not in DAEMON_RESTART_KINDS for fault in faults)
        return has_other_fault or bool(list_outages(faults, DAEMON_WAIT_SECONDS))
    is_lost = (_may_lose_snapshot if fork.is_elastic else may_lose_parent)(fork, call["time"])
    return is_lost or bool(faults)


def _is_error_excused(fork: Fork, call: Event) -> bool:
    if _has_remote_cause(fork, call):
        return True
    if -call["result"] not in ENDED_MEMBER_ERRORS:
        return False
    if call["kind"] in EXCLUDED_CALL_KINDS.get(-call["result"], ()):
        return False
    attempt = fork.find_attempt(call)
    hosts = [attempt.host if attempt else ANY_HOST if call.get("member") else fork.parent_host]
    own_faults = fork.history.faults.list_faults(fork.start_time, call["time"], hosts)
    if call["result"] == -errno.ECONNREFUSED and not has_kind(own_faults, *DAEMON_EXIT_KINDS):
        return False
    if not call.get("member"):
        if call["result"] == -errno.ESTALE and not may_lose_parent(fork, call["time"]):
            return False
        return may_fail_parent_call(fork, call)
    if attempt:  # The cause of its failure must precede the call's return.
        attempt = replace(attempt, end_time=min(attempt.end_time, call["time"]))
    is_task_call = "task" in call.get("name", call["kind"])
    if is_task_call:  # No standby replaces the queue.
        hosts.append(fork.parent_host)
    return bool(
        fork.history.faults.list_faults(call["call_time"], call["time"], hosts)
        or (is_task_call and may_lose_parent(fork, call["time"]))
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
