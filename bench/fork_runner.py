"""Runs bench/guests/fork_guest.cc on a pool and collects its reports and the pool's counters."""

import argparse
import contextlib
import json
import os
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject
from fork_figures import SENT, describe_fork, describe_traffic, subtract_interface_bytes


class ParentProcess:
    """One fork_guest. Its source file describes the events."""

    def __init__(self, pool: BenchmarkPool, options: JsonObject) -> None:
        guest_path = pool.binary_directory / "fork_guest"
        options = options | {"clock_address": pool.clock_address}
        self.process = pool.start_command("run", "--", guest_path, json.dumps(options, default=str))

    def read_event(self) -> JsonObject:
        assert self.process.stdout is not None
        line = self.process.stdout.readline()
        if not line:
            raise BenchmarkError(f"the parent exited with status {self.process.wait()}")
        return dict(json.loads(line))

    def resume_execution(self) -> None:
        print(file=self.process.stdin, flush=True)


@dataclass
class PoolCounters:
    server: Counter[str]
    by_host: dict[str, Counter[str]]  # Empty on separate machines.


def read_cpu_ms(pid: int) -> int:
    """Returns the user and system time of a process."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) * 1000 // os.sysconf("SC_CLK_TCK")


def read_pool_counters(pool: BenchmarkPool) -> PoolCounters:
    by_host: dict[str, Counter[str]] = {}
    if pool.is_local():
        traffic = {row["host"]: row for row in pool.read_json("local", "traffic")}
        host_names = [name for name in traffic if name.startswith("host")]
        with ThreadPoolExecutor(max_workers=8) as executor:
            by_host = dict(zip(host_names, executor.map(pool.read_counters, host_names)))
        pids = {row["host"]: row["pid"] for row in pool.read_json("local", "status")}
        for name, counters in by_host.items():
            counters["daemon_cpu_ms"] = read_cpu_ms(pids[name])
            counters["interface_received_bytes"] = traffic[name]["received_bytes"]
    return PoolCounters(by_host.get("host0") or pool.read_counters(), by_host)


@contextlib.contextmanager
def schedule_faults(pool: BenchmarkPool, faults: list[str]) -> Iterator[None]:
    """Injects each SECONDS:HOST:ACTION of `faults`, and waits at exit until all are injected."""
    timers = [
        threading.Timer(float(seconds), pool.run_command, ["local", "fault", host_name, action])
        for seconds, host_name, action in (fault.split(":") for fault in faults)
    ]
    for timer in timers:
        timer.start()
    try:
        yield
    finally:
        for timer in timers:
            timer.join()


def run_round(
    pool: BenchmarkPool, parents: list[ParentProcess], options: argparse.Namespace
) -> list[JsonObject]:
    """Makes every parent fork once, all at the same time. Their traffic is reported together."""
    ready_events = [parent.read_event() for parent in parents]
    before = read_pool_counters(pool)
    report_progress(options, f"forking {options.clones} clones")
    with schedule_faults(pool, options.fault):
        for parent in parents:
            parent.resume_execution()
        delivered_events = [parent.read_event() for parent in parents]
    after = read_pool_counters(pool)
    report_progress(options, "every clone has finished; timing the reference and verifying")
    for parent in parents:
        parent.resume_execution()
    reports = [parent.read_event() for parent in parents]

    first_bytes = ready_events[0]["interface_bytes"]
    sent_bytes = max(
        subtract_interface_bytes(event["interface_bytes"], first_bytes, SENT)
        for event in delivered_events
    )
    index_bytes = sum(report["index_bytes"] for report in reports)
    traffic = describe_traffic(after.server - before.server, sent_bytes, index_bytes)
    forks = [
        describe_fork(report, pool.read_json("inspect", report["fork_id"])) | traffic
        for report in reports
    ]
    for clone in (clone for fork in forks for clone in fork["clones"]):
        if (host_name := clone["host"]) in after.by_host:
            clone["counters"] = after.by_host[host_name] - before.by_host[host_name]
            # Unlike the clone's own reading, this includes the bytes before ff_fork returned.
            clone["received_bytes"] = clone["counters"].pop("interface_received_bytes")
    return forks


def run_forks(pool: BenchmarkPool, options: argparse.Namespace, seed: int) -> list[JsonObject]:
    """Returns the figures of each fork, in the order of their calls."""
    report_progress(options, "loading the index")
    with contextlib.ExitStack() as stack:
        parents = []
        for parent_index in range(options.concurrent_forks):
            parent = ParentProcess(pool, vars(options) | {"seed": seed + (parent_index << 32)})
            stack.enter_context(parent.process)
            stack.callback(parent.process.kill)
            parents.append(parent)
        forks = [fork for _ in range(options.forks) for fork in run_round(pool, parents, options)]
    return forks


def report_progress(options: argparse.Namespace, message: str) -> None:
    if not options.quiet:
        print(f"benchmark: {message}", file=sys.stderr, flush=True)
