"""Member states, restarts, joins and kills."""

import errno
import itertools
import math
from collections.abc import Iterator

from promises.history import Attempt, Event, Fork, group_events
from promises.rules.capacity import may_lack_hosts
from promises.rules.excuses import (
    get_attempt_limit,
    has_external_cause,
    list_parent_hosts,
    may_be_killed,
    may_lack_pages_for_restart,
    may_lose_outcome,
    may_lose_parent,
)

DEFAULT_RESTART_TIMEOUT_SECONDS = 60
CONFIRMATION_TIMEOUT_SECONDS = 3  # Of the call to the queue's daemon after a clone's end.


def _get_observations(fork: Fork) -> list[Event]:
    """Returns what ff_get_member and `flockfork inspect` reported about clones, in one format."""
    observations = [e for e in fork.find_events("get_member", result=0) if e["subject"] != 0]
    for inspection in fork.find_events("inspect", status=0):
        observations += [
            {**member, "subject": member["clone_id"], "subject_attempt": member["attempt"]}
            for member in inspection["report"]["members"]
        ]
    return observations


def _find_exit(fork: Fork, attempt: Attempt) -> Event | None:
    return fork.find_event("planned_exit", member=attempt.clone_id, attempt=attempt.number)


def _has_waited_until_queue_end(fork: Fork, attempt: Attempt) -> bool:
    """Whether `attempt` is an elastic fork's restart that found no host while tasks remained."""
    queue_end = fork.find_event("task_close_call") or fork.find_event("planned_exit", member=0)
    is_waiting = fork.is_elastic and attempt.number > 1 and not attempt.host
    end_time = attempt.end_time + fork.history.report_error_seconds
    has_ended = (queue_end and queue_end["time"] <= end_time) or may_lose_parent(fork, end_time)
    return bool(is_waiting and has_ended and "task queue" in attempt.failure_reason)


def _has_restart_timed_out(fork: Fork, attempt: Attempt) -> bool:
    """Whether `attempt` lacked a host for restart_timeout_seconds. An elastic fork waits longer."""
    settings = fork.history.settings
    timeout_seconds = settings.get("restart_timeout_seconds", DEFAULT_RESTART_TIMEOUT_SECONDS)
    has_expired = not attempt.host and attempt.end_time - attempt.request_time >= timeout_seconds
    lacks_room = has_expired and may_lack_hosts(fork, attempt.end_time, attempt.request_time)
    return lacks_room and not fork.is_elastic


def check_final_states(fork: Fork) -> Iterator[object]:
    """A final state never changes, and no observer sees an attempt after the last one."""
    for inspection in fork.find_events("inspect", status=0):
        state = inspection["report"]["state"]
        if fork.audit and state not in ("queued", "running", fork.audit["state"]):
            yield inspection, fork.audit
    for observation in _get_observations(fork):
        if not (final := fork.final_attempts.get(observation["subject"])):
            continue
        observed = (observation["state"], observation["subject_attempt"])
        is_final = observation["state"] != "running"
        if observed[1] > final.number or (is_final and observed != (final.state, final.number)):
            yield observation, final


def check_monotonic_states(fork: Fork) -> Iterator[object]:
    """A member never sees an attempt number decrease, or a final clone run again."""
    observations = fork.find_events("get_member", result=0)
    for series in group_events(observations, "process", "subject").values():
        for earlier, later in itertools.pairwise(series):
            if later["subject_attempt"] < earlier["subject_attempt"] or (
                earlier["state"] not in ("running", later["state"])
            ):
                yield earlier, later


def check_success_has_cause(fork: Fork) -> Iterator[object]:
    """A clone succeeds only if its last attempt committed a result or exited with status 0."""
    for attempt in fork.final_attempts.values():
        commit = fork.find_event("commit_call", member=attempt.clone_id, attempt=attempt.number)
        planned_exit = _find_exit(fork, attempt)
        has_commit = commit is not None and not commit.get("is_stdout")
        has_exited = planned_exit is not None and planned_exit["status"] == 0
        if attempt.state == "succeeded" and not has_commit and not has_exited:
            yield attempt


def check_failure_has_cause(fork: Fork) -> Iterator[object]:
    """An attempt fails only by its own exit or a fault that concerns it, and keeps its reason."""
    for attempt in fork.attempts:
        if attempt.state != "failed":
            continue
        planned_exit = _find_exit(fork, attempt)
        has_cause = (
            (planned_exit is not None and planned_exit["status"] != 0)
            or _has_waited_until_queue_end(fork, attempt)
            or has_external_cause(fork, attempt)
        )
        if not has_cause or not attempt.failure_reason:
            yield attempt


def check_restarts(fork: Fork) -> Iterator[object]:
    """While its pages exist, a clone fails only after max_attempts attempts."""
    for attempt in fork.final_attempts.values():
        has_attempts_left = attempt.state == "failed" and attempt.number < fork.max_attempts
        if has_attempts_left and not (
            may_be_killed(fork, attempt)
            or _has_waited_until_queue_end(fork, attempt)
            or may_lack_pages_for_restart(fork, attempt)
            or _has_restart_timed_out(fork, attempt)
        ):
            yield attempt
        if attempt.number > get_attempt_limit(fork, attempt.clone_id):
            yield attempt


def check_join(fork: Fork) -> Iterator[object]:
    """P4: ff_join_clones returns when all clones are final, and counts each success once."""
    join = fork.find_event("join")
    if not join or join["result"] < 0 or not fork.audit:
        return
    if join["result"] != sum(attempt.state == "succeeded" for attempt in fork.attempts):
        yield join, fork.attempts
    for observation in fork.find_events("get_member", member=0, result=0, state="running"):
        if observation["call_time"] > join["time"]:
            yield join, observation


def check_kill(fork: Fork) -> Iterator[object]:
    """After ff_kill_clones has returned, no new commit succeeds."""
    for kill in fork.find_events("kill", result=0):
        for commit in fork.find_events("commit", result=0):
            if fork.history.is_before(kill["time"], commit["call_time"]):
                yield kill, commit


def _is_final_before_queue(fork: Fork) -> bool:
    """Whether every clone had ended before the parent asked for the last output."""
    receipts = [event for event in fork.find_events("task_output") if "task_id" in event]
    return bool(receipts) and all(a.end_time < receipts[-1]["call_time"] for a in fork.attempts)


def _may_miss_last_task(fork: Fork, close: Event, end_time: float) -> bool:
    """Whether the fork can have become final before etcd learned that its tasks had finished."""
    history = fork.history
    return (
        all(attempt.end_time < close["time"] + history.slack_seconds for attempt in fork.attempts)
        or fork.find_event("kill_call") is not None
        or bool(history.faults.list_faults(fork.call["time"], end_time))
        or history.faults.is_store_delayed(close["time"], end_time)
    )


def _may_lack_confirmation(fork: Fork) -> bool:
    """Whether a fault can have kept the queue's daemon from confirming the outcome of its tasks."""
    faults = fork.history.faults
    margin_seconds = fork.history.slack_seconds + CONFIRMATION_TIMEOUT_SECONDS
    # The daemon is asked when an attempt ends. Finished tasks then wait for the last receipt.
    intervals = [(attempt.end_time, attempt.end_time) for attempt in fork.attempts]
    if close := fork.find_event("task_close_call"):
        completion = fork.find_event("task_output", result=0)
        last_time = max([close["time"], *(attempt.end_time for attempt in fork.attempts)])
        completion_time = completion["time"] if completion else math.inf
        intervals.append((min(last_time, completion_time), completion_time))
    hosts = [*list_parent_hosts(fork), *(attempt.host for attempt in fork.attempts)]
    for first_time, last_time in intervals:
        times = (first_time - margin_seconds, last_time + margin_seconds)
        if (
            may_lose_parent(fork, times[1])
            or faults.list_faults(*times, hosts)
            or faults.is_store_delayed(*times)
            or faults.is_link_delayed(*times, hosts)
        ):
            return True
    return False


def _list_allowed_states(fork: Fork) -> set[str]:
    """Returns the final states that docs/commands.md allows for `fork`."""
    have_clones_succeeded = all(a.state == "succeeded" for a in fork.final_attempts.values())
    clone_states = {"succeeded" if have_clones_succeeded else "failed"}
    if not fork.call["is_ordered"] or fork.call["stdout_is_result"]:
        return clone_states
    if _may_lack_confirmation(fork):
        clone_states.add("unknown")
    if not (close := fork.find_event("task_close_call")):
        return clone_states
    is_cancelled = fork.find_event("task_output", result=-errno.ECANCELED)
    task_states = {"failed" if is_cancelled else "succeeded"}
    last_call = (fork.find_events("task_output") or [close])[-1]
    times = (last_call.get("call_time", last_call["time"]), last_call["time"])
    if _is_final_before_queue(fork):
        if is_cancelled or _may_miss_last_task(fork, close, times[1]):
            return task_states | clone_states
    is_complete = fork.find_event("task_output", result=0)
    if not may_lose_outcome(fork.history, fork.parent_host, *times):
        return task_states if is_complete else clone_states
    if is_complete and not fork.find_event("kill_call"):
        clone_states.discard("failed")
    return task_states | clone_states | {"unknown"}


def check_commands(fork: Fork) -> Iterator[object]:
    """The fork's state and the exit status of `flockfork wait` follow from its clones or tasks."""
    if not fork.audit or fork.audit["state"] == "running":
        return
    if fork.audit["state"] not in _list_allowed_states(fork):
        yield fork.audit
    wait_statuses = {"succeeded": 0, "failed": 1, "unknown": 3}
    for wait in fork.find_events("wait"):
        is_verdict = wait["is_audit"] or wait["status"] in wait_statuses.values()
        if is_verdict and wait["status"] != wait_statuses.get(fork.audit["state"], 1):
            yield wait, fork.audit


RULES = (
    check_final_states,
    check_monotonic_states,
    check_success_has_cause,
    check_failure_has_cause,
    check_restarts,
    check_join,
    check_kill,
    check_commands,
)
