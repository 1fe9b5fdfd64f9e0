"""P2: the clone list, and who runs where."""

import itertools
from collections import Counter
from collections.abc import Iterator

from promises.history import Fork, group_events
from promises.rules.excuses import get_attempt_limit, has_external_cause


def check_failed_fork(fork: Fork) -> Iterator[object]:
    """P2: if ff_fork fails, or an elastic fork is never listed, no thread of any clone runs."""
    outcome = fork.find_event("fork")
    clone_events = fork.clone_starts + fork.find_events("thread_resumed")
    is_aborted = fork.is_elastic and not fork.find_event("inspect", is_audit=True)
    if clone_events and (is_aborted or (outcome and outcome["result"] < 0)):
        yield outcome, clone_events[0]


def check_clone_list(fork: Fork) -> Iterator[object]:
    """P2: all members and the command line have the same list, 1 to N, of a permitted length."""
    if fork.is_elastic:
        return
    clone_count = len(fork.clone_ids)
    expected_ids = list(range(1, clone_count + 1))
    min_count = fork.call["min_clone_count"] or fork.call["clone_count"]
    if fork.fork_id and not min_count <= clone_count <= fork.call["clone_count"]:
        yield fork.call, fork.clone_ids
    starts = fork.find_events("member_start")
    for start in starts:
        if (start["fork_id"], start["clone_ids"]) != (fork.fork_id, expected_ids):
            yield start
    for inspection in fork.find_events("inspect", status=0):
        clone_ids = [member["clone_id"] for member in inspection["report"]["members"]]
        is_committed = any(start["time"] < inspection["call_time"] for start in starts)
        if clone_ids != expected_ids and (clone_ids or is_committed):
            yield inspection


def check_elastic_clone_list(fork: Fork) -> Iterator[object]:
    """P2: an elastic fork's list is 1 to N, only grows, and has every clone that has run."""
    if not fork.is_elastic:
        return
    min_count = fork.call["min_clone_count"] or fork.call["clone_count"]
    lists = [event for event in fork.events if "clone_ids" in event and event["result"] >= 0]
    for series in group_events(lists, "process").values():
        for earlier, later in itertools.pairwise(series):
            if later["result"] < earlier["result"]:
                yield earlier, later
    for inspection in fork.find_events("inspect", status=0):
        clone_ids = [member["clone_id"] for member in inspection["report"]["members"]]
        lists.append({"member": 0, "clone_ids": clone_ids, "call_time": inspection["call_time"]})
    join = fork.find_event("join")
    for event in lists:
        count = len(event["clone_ids"])
        is_final = join and join["result"] >= 0 and join["time"] < event.get("call_time", 0)
        if (
            event["clone_ids"] != list(range(1, count + 1))
            or not event["member"] <= count <= len(fork.clone_ids)
            or 0 < count < min_count
            or (is_final and event["member"] == 0 and count != len(fork.clone_ids))
        ):
            yield event, fork.clone_ids


def check_unique_ids(fork: Fork) -> Iterator[object]:
    """P2: each attempt of each listed ID belongs to at most one process."""
    for starts in group_events(fork.clone_starts, "member", "attempt").values():
        if len(starts) > 1:
            yield starts
    for start in fork.clone_starts:
        attempt_limit = get_attempt_limit(fork, start["member"])
        if start["member"] not in fork.clone_ids or not 1 <= start["attempt"] <= attempt_limit:
            yield start


def check_clone_identity(fork: Fork) -> Iterator[object]:
    """A clone has the parent's user, knows its ID, and ran its hook once with that ID."""
    for start in fork.find_events("member_start"):
        expected_hook_ids = [start["member"]] if start["member"] else []
        if (start["reported_id"], start["hook_clone_ids"]) != (start["member"], expected_hook_ids):
            yield start
    for event in fork.clone_starts + fork.find_events("thread_resumed"):
        if event["uid"] != fork.call["uid"]:
            yield fork.call, event


def check_only_listed_clones_run(fork: Fork) -> Iterator[object]:
    """P2: guest code runs only in listed attempts, on the hosts that the list names."""
    if not fork.audit:
        return
    host_by_machine = fork.history.host_by_machine
    listed_hosts = {(attempt.clone_id, attempt.number): attempt.host for attempt in fork.attempts}
    for start in fork.clone_starts:
        listed_host = listed_hosts.get((start["member"], start["attempt"]))
        if listed_host is None or listed_host != host_by_machine.get(start["machine"], listed_host):
            yield start, listed_host
    resumptions = fork.find_events("thread_resumed")
    hosts = Counter(host_by_machine.get(event["machine"]) for event in resumptions)
    del hosts[None]
    if hosts - Counter(listed_hosts.values()) or len(resumptions) > len(listed_hosts):
        yield resumptions, fork.attempts


def check_listed_clones_run(fork: Fork) -> Iterator[object]:
    """P2: every listed clone returns from ff_fork, unless a fault or a kill prevents it."""
    for attempt in fork.attempts:
        start = fork.find_event("member_start", member=attempt.clone_id, attempt=attempt.number)
        if attempt.host and not start and not has_external_cause(fork, attempt):
            yield attempt


def check_placement(fork: Fork) -> Iterator[object]:
    """Each clone has a host of its own, which is never the parent's."""
    yield from (start for start in fork.clone_starts if start["machine"] == fork.call["machine"])
    for starts in group_events(fork.clone_starts, "machine").values():
        for earlier, later in itertools.combinations(starts, 2):
            is_first = earlier["attempt"] == later["attempt"] == 1 and not fork.is_elastic
            if is_first or later["time"] < min(map(fork.get_last_running_time, (earlier, later))):
                yield earlier, later


RULES = (
    check_failed_fork,
    check_clone_list,
    check_elastic_clone_list,
    check_unique_ids,
    check_clone_identity,
    check_only_listed_clones_run,
    check_listed_clones_run,
    check_placement,
)
