"""Where this machine's CPU time and traffic go during a job."""

import contextlib
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from benchmark_pool import JsonObject

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SAMPLE_INTERVAL_SECONDS = 1.0
TIMELINE_STEP_SAMPLE_COUNT = 4
LISTED_NAME_COUNT = 10
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")

# The process's name, the thread's name and the thread's ID.
ThreadKey = tuple[str, str, str]


@dataclass(frozen=True)
class HostSample:
    time: float
    ticks_by_state: Counter[str]
    received_bytes: int
    sent_bytes: int


def sample_host() -> HostSample:
    ticks = map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)])
    rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # The maximum, because a tunnel's bytes also pass the interface that carries it.
    traffic = max(((int(row[1]), int(row[9])) for row in rows if row[0] != "lo:"), default=(0, 0))
    return HostSample(time.monotonic(), Counter(dict(zip(CPU_STATES, ticks))), *traffic)


def read_stat_file(directory: Path) -> tuple[str, int]:
    """Returns the name and the CPU ticks of the process or thread of `directory` in /proc."""
    head, _, tail = (directory / "stat").read_text(errors="replace").rpartition(")")
    return head.partition(" (")[2], sum(map(int, tail.split()[11:13]))


def read_thread_ticks() -> Counter[ThreadKey]:
    ticks: Counter[ThreadKey] = Counter()
    for process_directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_name = (process_directory / "comm").read_text(errors="replace").strip()
            if process_name.startswith("kworker/"):  # Its name changes with each work item.
                continue
            for thread_directory in (process_directory / "task").iterdir():
                thread_name, tick_count = read_stat_file(thread_directory)
                ticks[process_name, thread_name, thread_directory.name] = tick_count
    return ticks


def describe_step(start: HostSample, end: HostSample) -> tuple[int, int, float]:
    """Returns the received MB/s, the sent MB/s and the busy cores."""
    seconds = end.time - start.time
    ticks = end.ticks_by_state - start.ticks_by_state
    busy_seconds = (ticks.total() - ticks["idle"] - ticks["iowait"]) / TICKS_PER_SECOND
    received_rate = (end.received_bytes - start.received_bytes) / 1e6 / seconds
    sent_rate = (end.sent_bytes - start.sent_bytes) / 1e6 / seconds
    return round(received_rate), round(sent_rate), round(busy_seconds / seconds, 1)


def convert_to_seconds(ticks: Counter[str]) -> dict[str, float]:
    return {name: count / TICKS_PER_SECOND for name, count in ticks.most_common(LISTED_NAME_COUNT)}


def monitor_job(run_job: Callable[[], JsonObject]) -> JsonObject:
    """Returns the figures of `run_job`, with its duration and this machine's use meanwhile.

    The threads are sampled, so each loses up to its last SAMPLE_INTERVAL_SECONDS.
    """
    initial_ticks = read_thread_ticks()
    latest_ticks = initial_ticks.copy()
    is_finished = threading.Event()
    samples = [sample_host()]

    def collect_samples() -> None:
        nonlocal latest_ticks
        while not is_finished.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append(sample_host())
            latest_ticks |= read_thread_ticks()

    sampler = threading.Thread(target=collect_samples)
    sampler.start()
    try:
        figures = run_job()
        end = sample_host()
    finally:
        is_finished.set()
        sampler.join()

    ticks_by_name: Counter[str] = Counter()
    for (process_name, thread_name, _), count in (latest_ticks - initial_ticks).items():
        ticks_by_name["/".join(dict.fromkeys((process_name, thread_name)))] += count
    steps = samples[::TIMELINE_STEP_SAMPLE_COUNT]
    return {
        "job_seconds": end.time - samples[0].time,
        **figures,
        "cpu_seconds_by_state": convert_to_seconds(end.ticks_by_state - samples[0].ticks_by_state),
        "cpu_seconds_by_thread": convert_to_seconds(ticks_by_name),
        "received_bytes": end.received_bytes - samples[0].received_bytes,
        "sent_bytes": end.sent_bytes - samples[0].sent_bytes,
        "timeline": list(map(describe_step, steps, steps[1:])),
    }


def read_process_ticks() -> Counter[tuple[str, str]]:
    """The keys are name and process ID. A kernel thread's name lacks its CPU and work item."""
    ticks: Counter[tuple[str, str]] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, tick_count = read_stat_file(directory)
            ticks[name.partition("/")[0], directory.name] = tick_count
    return ticks


def monitor_intervals(interval_seconds: float) -> Iterator[JsonObject]:
    """Yields this machine's use in each interval. A process loses the interval in which it ends."""
    start_time, start, start_ticks = time.time(), sample_host(), read_process_ticks()
    while True:
        time.sleep(interval_seconds)
        end_time, end, end_ticks = time.time(), sample_host(), read_process_ticks()
        ticks_by_name: Counter[str] = Counter()
        for (name, _), count in (end_ticks - start_ticks).items():
            ticks_by_name[name] += count
        yield {
            "start_time": start_time,
            "end_time": end_time,
            "cpu_seconds_by_state": convert_to_seconds(end.ticks_by_state - start.ticks_by_state),
            "cpu_seconds_by_process": convert_to_seconds(ticks_by_name),
            "received_bytes": end.received_bytes - start.received_bytes,
        }
        start_time, start, start_ticks = end_time, end, end_ticks
