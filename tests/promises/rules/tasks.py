"""Tasks. Every input, and the output of every run, is identified by a digest of random bytes."""

import errno
from collections.abc import Iterator

from promises.fault_log import HOST_KILL_KINDS
from promises.history import Event, Fork, group_events
from promises.rules.errors import is_abort_error, may_fail_parent_call
from promises.rules.excuses import QUEUE_EXIT_SECONDS, get_kill_time

FF_TASK_CRASHED = 1
FF_TASK_FATAL = 2


def _get_receipts(fork: Fork) -> list[Event]:
    """Returns the outputs and cancellations that the parent has received."""
    return [event for event in fork.find_events("task_output") if "task_id" in event]


def check_task_inputs(fork: Fork) -> Iterator[object]:
    """Tasks get the IDs 0, 1, 2, ..., and each run gets the input that has its task's ID."""
    for submission in fork.find_events("task_submit"):
        if submission["result"] >= 0 and submission["result"] != submission["task_id"]:
            yield submission
    digests = {call["task_id"]: call["digest"] for call in fork.find_events("task_submit_call")}
    for claim in fork.find_events("task_claim", result=1):
        if claim["digest"] != digests.get(claim["task_id"]):
            yield claim


def check_task_outputs(fork: Fork) -> Iterator[object]:
    """An output has the bytes that one run of its task offered, on the clone that it names."""
    offers = group_events(fork.find_events("task_complete_call"), "task_id", "digest", "member")
    for output in fork.find_events("task_output", result=1):
        if (output["task_id"], output["digest"], output["clone_id"]) not in offers:
            yield output


def check_single_task_output(fork: Fork) -> Iterator[object]:
    """The parent receives no task twice, and every task before the end of the outputs."""
    receipts_by_id = group_events(_get_receipts(fork), "task_id")
    yield from (receipts for receipts in receipts_by_id.values() if len(receipts) > 1)
    submitted_ids = {call["task_id"] for call in fork.find_events("task_submit_call")}
    close = fork.find_event("task_close_call")
    for end in fork.find_events("task_output", result=0):
        if submitted_ids != receipts_by_id.keys() or not close or end["time"] < close["time"]:
            yield end, sorted(submitted_ids ^ receipts_by_id.keys())


def check_task_order(fork: Fork) -> Iterator[object]:
    """In ordered delivery, an output follows the outputs or cancellations of all earlier tasks."""
    received_ids: set[int] = set()
    for receipt in _get_receipts(fork) if fork.call["is_ordered"] else ():
        if receipt["result"] == 1 and not received_ids.issuperset(range(receipt["task_id"])):
            yield receipt
        received_ids.add(receipt["task_id"])


def check_task_cancellation(fork: Fork) -> Iterator[object]:
    """A task is cancelled only by FF_TASK_FATAL or by max_attempts crashes of its own."""
    for cancellation in fork.find_events("task_output", result=-errno.ECANCELED):
        task_id = cancellation["task_id"]
        crashes = fork.find_events("planned_exit", task_id=task_id)
        crashes += fork.find_events("task_fail_call", task_id=task_id, failure=FF_TASK_CRASHED)
        fatal_call = fork.find_event("task_fail_call", task_id=task_id, failure=FF_TASK_FATAL)
        if len(crashes) < fork.max_attempts and not fatal_call:
            yield cancellation, crashes


def check_end_of_claims(fork: Fork) -> Iterator[object]:
    """Claims end only with the tasks or the parent, or by a dismissal, which spares one clone."""
    remaining_attempts = set(fork.attempts if fork.is_elastic else ())
    causes = fork.find_events("task_close_call") + fork.find_events("planned_exit", member=0)
    for end in fork.find_events("task_claim", result=0):
        is_early = all(fork.history.is_before(end["time"], cause["time"]) for cause in causes)
        remaining_attempts -= {fork.find_attempt(end)}
        if not is_early or get_kill_time(fork) <= end["time"]:
            continue
        # A clone learns of its dismissal with its next claim.
        dismissal_time = end["call_time"] - QUEUE_EXIT_SECONDS - fork.history.slack_seconds
        has_spared_clone = any(dismissal_time < other.end_time for other in remaining_attempts)
        is_parent_killed = fork.history.faults.has_fault_of_kind(
            fork.start_time, end["time"], fork.parent_host, HOST_KILL_KINDS
        )
        if not has_spared_clone and not is_parent_killed:
            yield end


def check_task_job_survives(fork: Fork) -> Iterator[object]:
    """Faults on the clones' hosts fail a task call of the parent only once every clone is final."""
    for call in fork.find_events("task_submit") + fork.find_events("task_output"):
        if call["result"] >= 0 or call["result"] == -errno.ECANCELED or is_abort_error(fork, call):
            continue
        later_commits = [
            commit
            for commit in fork.find_events("commit", result=0)
            if fork.history.is_before(call["time"], commit["call_time"])
        ]
        is_permitted = call["result"] == -errno.EHOSTDOWN and not later_commits
        if not is_permitted and not may_fail_parent_call(fork, call):
            yield call, later_commits


RULES = (
    check_task_inputs,
    check_task_outputs,
    check_single_task_output,
    check_task_order,
    check_task_cancellation,
    check_end_of_claims,
    check_task_job_survives,
)
