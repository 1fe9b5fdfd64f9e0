"""What a history covered, and how long recovery took."""

import errno
import math
import statistics
from collections import Counter
from collections.abc import Iterator

from promises.history import Fork, History, group_events, parse_time
from promises.rules.excuses import has_external_cause, list_parent_faults

PAGE_SIZE = 4096


def count_coverage(history: History) -> Counter[str]:
    """Counts the cases that occurred, so that a run without violations shows what it tested."""
    counts: Counter[str] = Counter()
    for fork in history.forks:
        counts["forks committed" if fork.fork_id else "forks not committed"] += 1
        counts["forks nested"] += bool(fork.fork_id and fork.call.get("is_nested"))
        counts.update(f"attempts {attempt.state}" for attempt in fork.attempts)
        if fork.audit:
            counts["coordinator takeovers"] += fork.audit["epoch"] - 1
            counts["pages reused"] += sum(
                member["paging"]["reused_bytes"] // PAGE_SIZE for member in fork.audit["members"]
            )
        counts["forks without standby"] += bool(fork.fork_id and not fork.call["has_standby"])
        counts["attempts that only a standby could save"] += sum(
            bool(list_parent_faults(fork, attempt.end_time))
            and not has_external_cause(fork, attempt)
            for attempt in fork.attempts
        )
        counts["restarts"] += len(fork.attempts) - len(fork.final_attempts)
        counts.update(f"clones {attempt.state}" for attempt in fork.final_attempts.values())
    counts["pages verified"] = sum(scan["page_count"] for scan in history.find_events("scan"))
    counts["clones that map a host image"] = sum(
        start["maps_host_image"] for fork in history.forks for start in fork.clone_starts
    )
    counts.update(f"change {change['route']}" for change in history.find_events("change"))
    for event in history.find_events("paging_counters"):
        counts.update({f"paging {name}": count for name, count in event["counters"].items()})
    counts["task outputs"] = len(history.find_events("task_output", result=1))
    offers = group_events(history.find_events("task_complete_call"), "fork", "task_id")
    counts["tasks with racing outputs"] = sum(len(calls) > 1 for calls in offers.values())
    counts["orphan files"] = sum(len(e["paths"]) for e in history.find_events("orphan_files"))
    counts["replaced hosts"] = len(history.find_events("host_absence"))
    counts["etcd outages"] = len(history.faults.list_faults(0, math.inf, hosts=()))
    counts["drains"] = len(history.find_events("drain"))
    counts.update(f"fault {fault['action']}" for fault in history.find_events("fault"))
    counts.update(f"storage fault {job['fault']}" for job in history.find_events("storage_job"))
    counts.update("map failed" if job["status"] else "map ok" for job in history.find_events("map"))
    for kind in ("fork", "commit", "receive", "barrier", "read_result", "task_output"):
        for call in history.find_events(kind):
            counts[f"{kind} {errno.errorcode.get(-call['result'], 'ok')}"] += 1
    return counts + _count_queue_coverage(history)


def _count_queue_coverage(history: History) -> Counter[str]:
    counts = Counter({"evaluator faults": len(history.find_events("fault", is_evaluator=True))})
    for job in history.jobs:
        if job.outcome:
            state = "failed" if job.outcome["status"] else "ok"
            counts[f"backlog {job.request['interface']} {state}"] += 1
            counts[f"jobs forked again {state}"] += len(job.reports) > 1
        for report in (report for report in job.reports if report["admitted_at"]):
            admission_time = parse_time(report["admitted_at"])
            counts["forks queued over 1 s"] += admission_time > parse_time(report["created_at"]) + 1
            counts["forks grown after 1 s"] += any(
                member["attempt"] == 1 and parse_time(member["started_at"]) > admission_time + 1
                for member in report["members"]
                if member["started_at"]
            )
            counts["forks regrown"] += len(report["members"]) > job.request["clone_count"]
    return counts


def _measure_start_latency(fork: Fork) -> Iterator[float]:
    """From the call until it has returned in the parent and in every first attempt."""
    for outcome in fork.find_events("fork", result=0):
        last_start = fork.find_events("member_start", attempt=1)[-1:] or [outcome]
        yield last_start[0]["time"] - outcome["call_time"]


def _measure_restart_gaps(fork: Fork) -> Iterator[float]:
    """From the last event of an attempt that a fault ended until its successor runs."""
    events_by_attempt = group_events(fork.events, "member", "attempt")
    for start in fork.clone_starts:
        events = events_by_attempt.get((start["member"], start["attempt"] - 1), [])
        earlier_events = [event for event in events if event["time"] < start["time"]]
        if earlier_events and earlier_events[-1]["kind"] != "planned_exit":
            yield start["time"] - earlier_events[-1]["time"]


def _measure_longest_read(fork: Fork) -> Iterator[float]:
    """The longest time for which a member waited for one page."""
    if scans := fork.find_events("scan"):
        yield max(scan["longest_read"] for scan in scans)


def format_times(forks: list[Fork]) -> Iterator[str]:
    for name, measure in (
        ("start latency", _measure_start_latency),
        ("restart after a fault", _measure_restart_gaps),
        ("longest page read", _measure_longest_read),
    ):
        if seconds := [value for fork in forks for value in measure(fork)]:
            median = statistics.median(seconds)
            yield f"{name}: median {median:.3f} s, max {max(seconds):.3f} s, of {len(seconds)}"
