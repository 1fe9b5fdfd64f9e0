"""The figures of one run of throughput_benchmark.py, from the records of all its machines."""

import bisect
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from benchmark_pool import BenchmarkError, JsonObject

PROGRAM_NAME = "minimap2"
LISTED_PROCESS_COUNT = 5


@dataclass(frozen=True)
class Window:
    start_time: float
    end_time: float

    def compute_overlap(self, start_time: float, end_time: float) -> float:
        """Returns the fraction of the given interval that lies in the window."""
        overlap_seconds = min(end_time, self.end_time) - max(start_time, self.start_time)
        return max(0, overlap_seconds) / (end_time - start_time)


def _describe_distribution(values: Iterable[float]) -> JsonObject:
    """Returns percentiles by nearest rank, so p99 is the maximum of fewer than 100 values."""
    ordered = sorted(values)
    fractions = {"median": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} if ordered else {}
    return {name: ordered[math.ceil(part * len(ordered)) - 1] for name, part in fractions.items()}


def _sum_progress(jobs: list[JsonObject], window: Window) -> tuple[float, float]:
    """Returns the reads and the CPU seconds of the counted tasks that finished in `window`."""
    total_read_count = total_cpu_seconds = 0.0
    for job in jobs:
        for second, read_count, cpu_seconds in job["report"]["progress"]:
            start_time = job["start_time"] + second
            fraction = window.compute_overlap(start_time, start_time + 1)
            total_read_count += fraction * read_count
            total_cpu_seconds += fraction * cpu_seconds
    return total_read_count, total_cpu_seconds


def _describe_workers(
    intervals: list[JsonObject], window: Window, counted_cpu_seconds: float
) -> JsonObject:
    by_state: Counter[str] = Counter()
    by_process: Counter[str] = Counter()
    received_bytes = 0
    for interval in intervals:
        fraction = window.compute_overlap(interval["start_time"], interval["end_time"])
        received_bytes += fraction * interval["received_bytes"]
        for key, totals in ("state", by_state), ("process", by_process):
            for name, seconds in interval[f"cpu_seconds_by_{key}"].items():
                totals[name] += fraction * seconds
    stolen_seconds = by_state.pop("steal", 0)
    if not (total_seconds := by_state.total()):
        return {}
    del by_process[PROGRAM_NAME]
    uses = {"counted_tasks": counted_cpu_seconds, "idle": by_state["idle"] + by_state["iowait"]}
    uses |= dict(by_process.most_common(LISTED_PROCESS_COUNT))
    uses["other"] = total_seconds - sum(uses.values())
    return {
        "worker_core_count": total_seconds / (window.end_time - window.start_time),
        "stolen_core_count": stolen_seconds / (window.end_time - window.start_time),
        "worker_received_bytes": round(received_bytes),
        "worker_cpu_shares": {name: seconds / total_seconds for name, seconds in uses.items()},
    }


def _get_queue_seconds(job: JsonObject) -> float:
    return float(job["report"]["elapsed_seconds"].get("queued", 0))


def _get_admitted_seconds(job: JsonObject) -> float:
    return float(job["end_time"] - job["start_time"] - _get_queue_seconds(job))


def _get_unqueued_seconds(job: JsonObject) -> float:
    return float(_get_admitted_seconds(job) - job["report"]["growth_wait_seconds"])


def _compute_slowdowns(
    jobs: list[JsonObject], alone_jobs: list[JsonObject], get_seconds: Callable[[JsonObject], float]
) -> Iterable[float]:
    """A job's time alone is interpolated between the medians of the two nearest sizes."""
    seconds_by_size = defaultdict(list)
    for job in alone_jobs:
        seconds_by_size[job["read_count"]].append(get_seconds(job))
    sizes = sorted(seconds_by_size)
    for job in jobs:
        size = job["read_count"]
        if len(sizes) < 2 or not sizes[0] <= size <= sizes[-1]:
            raise BenchmarkError(f"no two of the sizes that ran alone, {sizes}, enclose {size}")
        upper_index = max(1, bisect.bisect_left(sizes, size))
        neighbors = [sizes[upper_index - 1], sizes[upper_index]]
        medians = [statistics.median(seconds_by_size[neighbor]) for neighbor in neighbors]
        slope, intercept = statistics.linear_regression(neighbors, medians)
        yield get_seconds(job) / (slope * size + intercept)


def summarize_records(
    records: list[JsonObject], window_seconds: Sequence[float] | None
) -> JsonObject:
    records_by_kind = defaultdict(list)
    for record in records:
        records_by_kind[record["kind"]].append(record)
    if not (windows := records_by_kind["window"]):
        raise BenchmarkError("no file has the output of the mode backlog or open-loop")
    start_time = max(window["start_time"] for window in windows)
    window = Window(start_time, min(window["end_time"] for window in windows))
    if window_seconds:
        window = Window(*(start_time + seconds for seconds in window_seconds))

    errors = [job["error"] for job in records_by_kind["job"] if "error" in job]
    correct_jobs = [job for job in records_by_kind["job"] if "error" not in job]
    jobs = [job for job in correct_jobs if job["mode"] != "alone"]
    reports = [job["report"] for job in jobs]
    read_count, counted_cpu_seconds = _sum_progress(jobs, window)
    figures = {
        "correct_job_count": len(jobs),
        "failed_job_count": len(errors),
        "withdrawn_job_count": len(records_by_kind["withdrawn_job"]),
        "errors": errors,
        "reads_per_hour": round(3600 * read_count / (window.end_time - window.start_time)),
        **_describe_workers(records_by_kind["worker"], window, counted_cpu_seconds),
        "queue_seconds": _describe_distribution(map(_get_queue_seconds, jobs)),
    }
    for name in "task_count", "repeated_task_count", "clone_count", "cold_clone_count":
        figures[name] = sum(report.get(name, 0) for report in reports)
    for name in "growth_wait_seconds", "start_latency_seconds":
        figures[name] = _describe_distribution(report[name] for report in reports if name in report)
    if alone_jobs := [job for job in correct_jobs if job["mode"] == "alone"]:
        for name, get_seconds in (
            ("slowdown", _get_unqueued_seconds),
            ("slowdown_after_admission", _get_admitted_seconds),
        ):
            slowdowns = _compute_slowdowns(jobs, alone_jobs, get_seconds)
            figures[name] = _describe_distribution(slowdowns)
    return figures
