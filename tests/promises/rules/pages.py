"""P1 and P3: what clones read."""

import re
import signal
from collections.abc import Iterator

from promises.history import SINGLE_JOB_USER_IDS, Attempt, Fork
from promises.rules.capacity import may_lack_hosts
from promises.rules.excuses import has_external_cause

CRASH_PATTERN = re.compile(r"SIG(SEGV|ILL|ABRT|BUS|FPE|TRAP)|signal (4|5|6|7|8|11)\b")
RESTART_ROUND_SECONDS = 3.0


def check_page_contents(fork: Fork) -> Iterator[object]:
    """P1: a page holds the parent's bytes of the fork instant, or the reader's own writes."""
    yield from fork.find_events("page_mismatch", is_zero=False)
    for start in fork.clone_starts:
        if start["model_digest"] != fork.call["model_digest"]:
            yield fork.call, start


def check_no_zeroed_page(fork: Fork) -> Iterator[object]:
    """P3: a page that is not available never reads as zeros."""
    yield from fork.find_events("page_mismatch", is_zero=True)


def check_fork_instant(fork: Fork) -> Iterator[object]:
    """P1: all pages and threads of all attempts come from one instant."""
    instants = fork.find_events("fork_instant")
    for instant in instants:
        if not instant["is_consistent"] or instant["write_count"] != instants[0]["write_count"]:
            yield instants[0], instant


def check_file_contents(fork: Fork) -> Iterator[object]:
    """P3: an inherited file never gives wrong bytes, a false end of file or an error."""
    for read in fork.find_events("file_read"):
        if read["errno"] != 0 or read["digest"] != read["expected_digest"]:
            yield read


def check_no_crash(fork: Fork) -> Iterator[object]:
    """P1: the workload crashes only where planned; a wrong code, heap or stack page would not."""
    for attempt in fork.attempts:
        is_planned = any(
            event["status"] < 0
            for event in fork.find_events(
                "planned_exit", member=attempt.clone_id, attempt=attempt.number
            )
        )
        if CRASH_PATTERN.search(attempt.failure_reason) and not is_planned:
            yield attempt
    for child_exit in fork.find_events("child_exit"):
        clone = fork.find_attempt(child_exit)
        may_be_killed = not clone or has_external_cause(fork, clone)
        if child_exit["wait_status"] not in (0, signal.SIGKILL if may_be_killed else 0):
            yield child_exit


def _may_repeat_restore(attempt: Attempt) -> bool:
    """Whether `attempt` is a restart whose first restore can have timed out."""
    return attempt.number > 1 and attempt.start_time - attempt.request_time >= RESTART_ROUND_SECONDS


def check_reuse_isolation(fork: Fork) -> Iterator[object]:
    """A host that has had no page of a user reuses none, although it has equal pages of others."""
    if not fork.audit or fork.call["uid"] not in SINGLE_JOB_USER_IDS:
        return
    if fork.history.find_event("fork_call", uid=fork.call["uid"]) is not fork.call:
        return
    outcome = fork.find_event("fork") or fork.events[-1]
    servers = fork.audit["memory_servers"] + fork.audit["filling_standbys"]
    spare_searches = fork.history.find_events("spare_searches")
    for member in fork.audit["members"]:
        attempt = fork.final_attempts[member["clone_id"]]
        if attempt.number == 1:
            # A host that ff_fork restored twice has cached this user's pages of the first restore.
            is_listed = member["host"] in fork.audit["repeated_restore_hosts"]
            has_had_pages = is_listed and may_lack_hosts(fork, outcome["time"])
        else:
            # No record names the hosts of nested forks' standbys, of spares or of former standbys.
            has_had_pages = (
                member["host"] in servers
                or sum(other.host == attempt.host for other in fork.attempts) > 1
                or len(fork.history.find_events("fork_call", uid=fork.call["uid"])) > 1
                or any(fork.fork_id in search["fork_ids"] for search in spare_searches)
                or any(map(_may_repeat_restore, fork.attempts))
                or may_lack_hosts(fork, attempt.end_time)
            )
        if member["paging"]["reused_bytes"] > 0 and not has_had_pages:
            yield member


def check_no_standby(fork: Fork) -> Iterator[object]:
    """With FF_FORK_NO_STANDBY, no second host becomes a memory server."""
    for inspection in fork.find_events("inspect", status=0):
        servers = inspection["report"]["memory_servers"] + inspection["report"]["filling_standbys"]
        if not fork.call["has_standby"] and len(servers) > 1:
            yield inspection


RULES = (
    check_page_contents,
    check_no_zeroed_page,
    check_fork_instant,
    check_file_contents,
    check_no_crash,
    check_reuse_isolation,
    check_no_standby,
)
