"""Where the time of one job went, from its report and its hosts' samples."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from benchmark_pool import JsonObject

STATE_GROUPS = {
    "computing": ("user", "nice", "system"),
    "network": ("irq", "softirq"),
    "disk": ("iowait",),
    "stolen": ("steal",),
    "idle": ("idle",),
}
MIN_BUSY_SHARE = 0.25
LISTED_PROCESS_COUNT = 6


def compute_percentiles(values: Iterable[float], *percents: int) -> list[float]:
    ordered = sorted(values)
    return [ordered[-(-len(ordered) * percent // 100) - 1] for percent in percents]


def summarize_usage(intervals: Iterable[JsonObject]) -> JsonObject:
    """Returns shares of all cores. A process that ends within an interval is missing from it."""
    state_seconds: Counter[str] = Counter()
    process_seconds: Counter[str] = Counter()
    received_bytes = 0
    for interval in intervals:
        state_seconds.update(interval["cpu_seconds_by_state"])
        process_seconds.update(interval["cpu_seconds_by_process"])
        received_bytes += interval["received_bytes"]
    total_seconds = state_seconds.total() or 1
    return {
        "shares": {
            group: sum(state_seconds[state] for state in states) / total_seconds
            for group, states in STATE_GROUPS.items()
        },
        "process_shares": {
            name: seconds / total_seconds
            for name, seconds in process_seconds.most_common(LISTED_PROCESS_COUNT)
        },
        "received_bytes": received_bytes,
    }


def select_intervals(
    intervals: Iterable[JsonObject], start_time: float, end_time: float
) -> list[JsonObject]:
    return [row for row in intervals if start_time < row["end_time"] <= end_time]


def find_last_busy_time(intervals: Iterable[JsonObject]) -> float:
    busy_times = (
        row["end_time"]
        for row in intervals
        if summarize_usage([row])["shares"]["computing"] >= MIN_BUSY_SHARE
    )
    return float(max(busy_times, default=0))


def describe_phases(
    report: JsonObject,
    intervals_by_host: Mapping[str, Sequence[JsonObject]],
    start_time: float,
    end_time: float,
) -> JsonObject:
    """A phase's usage is that between the 90% marks of its predecessor and its own."""
    controller_start_time = end_time - report["elapsed_seconds"]["end"]
    commit_times = defaultdict(list)
    for task in report["slices"]:
        commit_times[task["host"]].append(controller_start_time + task["commit_seconds"])
    job_intervals = {
        host: select_intervals(intervals_by_host[host], start_time, end_time)
        for host in commit_times
    }
    end_times_by_phase = {
        "first_output": [min(times) for times in commit_times.values()],
        "alignment": [max(times) for times in commit_times.values()],
        "merge_and_upload": [
            max(*times, find_last_busy_time(job_intervals[host]))
            for host, times in commit_times.items()
        ],
    }
    all_intervals = [row for intervals in job_intervals.values() for row in intervals]
    phases = {}
    previous_time = start_time
    for phase, end_times in end_times_by_phase.items():
        marks = compute_percentiles(end_times, 50, 90, 100)
        phases[phase] = {
            "end_seconds_percentiles": [mark - start_time for mark in marks],
            **summarize_usage(select_intervals(all_intervals, previous_time, marks[1])),
        }
        previous_time = marks[1]
    task_seconds = (task["execution_seconds"] for task in report["slices"])
    return {
        "phases": phases,
        "whole_job": summarize_usage(all_intervals),
        "task_seconds_percentiles": compute_percentiles(task_seconds, 50, 99, 100),
    }
