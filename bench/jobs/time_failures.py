"""Times sorted jobs with a sleeping aligner through preemption, lost hosts and restarts.

Usage: PYTHONPATH=tests python3 bench/jobs/time_failures.py CASE[:FRACTION]...

Each case runs in a new local pool and prints one JSON line. Its event occurs after FRACTION of
--job-seconds. A job that fails or has a wrong output ends the benchmark.
"""

import argparse
import gzip
import json
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from jobs.job_samples import Sample
from jobs.job_site import HOST_SETTINGS, JobSite, open_job_site
from local_pool import LocalPool, wait_until

TASK_COUNT = 400
TASK_GROWTH_BYTES = 10_000  # Task i has i times as much. See docs/map.md.
HEADER_BYTES = 500
SLOTS_PER_CLONE = 2
SLEEP_MICROSECONDS = 50_000
NOTICE_SECONDS = 30
OTHER_UID = 61001

Figures = dict[str, float]


class UniformSample(Sample):
    """Has about TASK_COUNT tasks of equal duration, like a large input."""

    def __init__(self, output_path: Path, sleep_seconds: float) -> None:
        read_count = TASK_GROWTH_BYTES * TASK_COUNT**2 // 2 // HEADER_BYTES
        super().__init__(output_path, read_count)
        sleep_count = round(sleep_seconds * 1e6 / SLEEP_MICROSECONDS)
        sleep_counts = Counter(
            read_count * index**2 // sleep_count**2 for index in range(sleep_count)
        )
        self.input_path = output_path.with_suffix(".fq.gz")
        with gzip.open(self.input_path, "wt", compresslevel=1) as file:
            for index, position in enumerate(self.positions):
                count = sleep_counts[index]
                header = f"@{position} " + (f"sleep {count * SLEEP_MICROSECONDS}" if count else "")
                file.write(header.ljust(HEADER_BYTES, "x") + "\nACGT\n+\nIIII\n")


class Scenario:
    """Jobs start from host0. host1 is idle, and each other host runs one clone."""

    def __init__(self, site: JobSite, clone_count: int) -> None:
        self.site = site
        self.clone_hosts = [f"host{index + 2}" for index in range(clone_count)]
        self.rack_hosts = self.clone_hosts[: clone_count // 4]

    def time_job(self, sample: Sample, *options: str, clone_count: int, uid: int = 0) -> float:
        host_option = f"--clone-hosts={','.join(self.clone_hosts)}"
        # A worker would add slots for the idle cores of this machine, but each needs descriptors.
        program = ("prlimit", f"--nofile={32 * (SLOTS_PER_CLONE + 1)}", self.site.aligner_path)
        arguments = (*options, "--cores=1", host_option, "--", *program, "{}")
        start_time = time.monotonic()
        self.site.run_map(
            sample, *arguments, clone_count=clone_count, uid=uid, timeout_seconds=600
        )
        seconds = time.monotonic() - start_time
        assert sample.has_correct_output()
        return seconds

    def time_small_job(self, *options: str, uid: int = 0) -> Figures:
        sample = self.site.create_sample(".bam", "sleep 10000", range(99, 10_000, 100))
        return {"small_job_seconds": self.time_job(sample, *options, clone_count=2, uid=uid)}

    def inject_fault(self, hosts: Sequence[str], *actions: str) -> Figures:
        for action in actions:
            self.site.pool.inject_fault(",".join(hosts), action)
        return {}

    def drain_rack(self) -> Figures:
        start_time = time.monotonic()
        for drain in [self.site.pool.start_command("drain", host) for host in self.rack_hosts]:
            assert drain.wait(timeout=NOTICE_SECONDS) == 0
        figures = {"drain_seconds": time.monotonic() - start_time}
        return figures | self.inject_fault(self.rack_hosts, "isolate", "kill")

    def restart_in_turn(self) -> Figures:
        pool = self.site.pool
        for host in ["host0", "host1", *self.clone_hosts]:
            pool.inject_fault(host, "restart")
            wait_until(lambda: all(row["state"] == "ready" for row in pool.read_json("hosts")))
            time.sleep(1)
        return {}


CASES: dict[str, Callable[[Scenario], Figures]] = {
    "faultless": lambda scenario: {},
    "urgent-job": lambda scenario: scenario.time_small_job("--priority=high"),
    "other-user": lambda scenario: scenario.time_small_job(uid=OTHER_UID),
    # Isolation first, so that no connection is reset.
    "lost-host": lambda scenario: scenario.inject_fault(["host2"], "isolate", "kill"),
    "lost-rack": lambda scenario: scenario.inject_fault(scenario.rack_hosts, "isolate", "kill"),
    "drained-rack": Scenario.drain_rack,
    "restart-in-turn": Scenario.restart_in_turn,
    "restart-at-once": lambda scenario: scenario.inject_fault(
        ["host0", "host1", *scenario.clone_hosts], "restart"
    ),
}


def run_case(scenario: Scenario, case: str, job_seconds: float) -> Figures:
    name, _, fraction = case.partition(":")
    figures = {"small_job_alone_seconds": scenario.time_small_job()["small_job_seconds"]}
    clone_count = len(scenario.clone_hosts)
    sleep_seconds = job_seconds * clone_count * SLOTS_PER_CLONE
    sample = UniformSample(scenario.site.directory / "large.bam", sleep_seconds)
    with ThreadPoolExecutor() as executor:
        job = executor.submit(scenario.time_job, sample, clone_count=clone_count)
        time.sleep(job_seconds * float(fraction or 0.5))
        assert not job.done(), f"the job of {case} has ended before its event"
        figures |= CASES[name](scenario)
        figures["job_seconds"] = job.result()
    report = json.loads(sample.report_path.read_text())
    figures["task_count"] = report["task_count"]
    figures["recomputed_task_count"] = report["sort"]["recomputed_task_count"]
    return {key: round(value, 2) for key, value in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help=", ".join(CASES))
    parser.add_argument("--clones", type=int, default=12)
    parser.add_argument("--job-seconds", type=float, default=60, help="sleep time of each slot")
    arguments = parser.parse_args()
    for case in arguments.cases:
        with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
            Path(directory).chmod(0o755)
            pool = LocalPool(Path(directory))
            try:
                pool.start_pool(arguments.clones + 2, HOST_SETTINGS)
                with open_job_site(pool) as site:
                    scenario = Scenario(site, arguments.clones)
                    figures = run_case(scenario, case, arguments.job_seconds)
            finally:
                pool.stop_pool()
        print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    main()
