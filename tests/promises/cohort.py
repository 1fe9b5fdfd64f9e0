"""Detached jobs of Zipf sizes, while one host at a time fails, and across one power cut."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from jobs.job_samples import Sample
from jobs.job_site import JobSite, list_temporary_files
from local_pool import wait_until

from promises.rules import Violation, jobs

# Each fault with the action that ends it.
HOST_FAULTS = [("kill", "restart"), ("pause", "resume"), ("isolate", "heal"), ("kill", "wipe")]
MAX_FAULT_SECONDS = 6.0  # Twice the lease.
COMPLETION_TIMEOUT_SECONDS = 300
KILL_INTERVAL = 16  # One of this many jobs is killed.


class Cohort:
    def __init__(self, site: JobSite, seed: str, job_count: int, largest_seconds: float) -> None:
        self.site = site
        self.pool = site.pool
        self.random = random.Random(seed)
        self.hosts = [row["host"] for row in self.pool.read_json("hosts")]
        self.coverage: Counter[str] = Counter()
        self.jobs = [jobs.ObservedJob(f"sample{index}") for index in range(job_count)]
        ranks = self.random.sample(range(1, job_count + 1), job_count)
        self.samples = [
            self._create_sample(job.job_key, largest_seconds / rank)
            for job, rank in zip(self.jobs, ranks)
        ]
        self._is_finished = threading.Event()
        self._observation_lock = threading.Lock()

    def _create_sample(self, name: str, seconds: float) -> Sample:
        (self.site.directory / name).mkdir()
        path = self.site.directory / name / f"{name}{self.random.choice(['.sam', '.bam'])}"
        read_count = max(round(seconds * 4000), 1)
        return Sample(path, read_count, dict.fromkeys(range(0, read_count, 40), "sleep 10000"))

    def _observe_outputs(self) -> None:
        with self._observation_lock:
            for job, sample in zip(self.jobs, self.samples):
                with contextlib.suppress(FileNotFoundError):
                    status = sample.output_path.stat()
                    if (status.st_ino, status.st_mtime_ns) not in job.output_versions:
                        job.output_versions.append((status.st_ino, status.st_mtime_ns))

    def _watch_outputs(self) -> None:
        while not self._is_finished.wait(0.05):
            self._observe_outputs()

    def _read_listing(self, *arguments: str) -> Any:
        return json.loads(self.pool.run_command(*arguments, "--json", check=False).stdout or "[]")

    def _run_job(self, index: int) -> None:
        job, sample = self.jobs[index], self.samples[index]
        hosts = itertools.islice(itertools.cycle(self.hosts), index, None)

        def submit_job() -> bool:
            host = next(hosts)
            options = ("--detach", "--cores=1", f"--job-key={job.job_key}", f"--host={host}")
            arguments = self.site.format_map_arguments(sample, *options, clone_count=2)
            command = ("local", "exec", host, "--", self.site.flockfork_path, *arguments)
            job.accepted_job_ids += self.pool.run_command(*command, check=False).stdout.split()
            self.coverage["submissions"] += 1
            return len(job.accepted_job_ids) >= 2

        def kill_job() -> bool:
            result = self.pool.run_command("kill", job.accepted_job_ids[0], check=False)
            return result.returncode == 0

        wait_until(submit_job, COMPLETION_TIMEOUT_SECONDS)
        if index % KILL_INTERVAL == 1:
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: list_temporary_files(sample) or job.output_versions)
            wait_until(kill_job, COMPLETION_TIMEOUT_SECONDS)
            self._observe_outputs()
            job.version_count_at_kill = len(job.output_versions)

    def _select_host(self) -> str:
        """Prefers the hosts of controllers."""
        rows = self._read_listing("jobs", "--state=running")
        details = [self._read_listing("inspect", row["job_id"]) for row in rows]
        busy_hosts = [row["controller_host"] for row in details if row and row["controller_host"]]
        return str(self.random.choice(busy_hosts * 3 + self.hosts))

    def _wait_for_recovery(self) -> None:
        wait_until(
            lambda: {row["state"] for row in self._read_listing("hosts")} == {"ready"}
            and any(row["replica_count"] >= 2 for row in self._read_listing("parents")),
            COMPLETION_TIMEOUT_SECONDS,
        )

    def _inject_faults(self, fault_count: int) -> None:
        nodes = ",".join(row["host"] for row in self.pool.read_json("local", "status"))
        faults = itertools.cycle(self.random.sample(HOST_FAULTS, len(HOST_FAULTS)))
        for fault_index in range(fault_count):
            time.sleep(self.random.uniform(0.5, 1.5))
            if fault_index == fault_count // 3:
                self.pool.inject_fault(nodes, "kill")
                self.pool.inject_fault(nodes, "reboot")
                self.coverage["power cuts"] += 1
            else:
                host, (action, repair) = self._select_host(), next(faults)
                self.pool.inject_fault(host, action)
                time.sleep(self.random.uniform(0, MAX_FAULT_SECONDS))
                self.pool.inject_fault(host, repair)
                self.coverage[f"{action} and {repair}"] += 1
            self._wait_for_recovery()

    def find_violations(self, fault_count: int) -> list[Violation]:
        """Runs the jobs, with `fault_count` faults."""
        with ThreadPoolExecutor(1) as background, ThreadPoolExecutor(12) as submitters:
            watcher = background.submit(self._watch_outputs)
            try:
                submissions = submitters.map(self._run_job, range(len(self.jobs)))
                self._inject_faults(fault_count)
                list(submissions)
                deadline = time.monotonic() + COMPLETION_TIMEOUT_SECONDS
                for job in self.jobs:
                    timeout = f"--timeout={max(deadline - time.monotonic(), 0):.1f}"
                    self.pool.start_command("wait", job.accepted_job_ids[0], timeout).communicate()
            finally:
                self._is_finished.set()
            watcher.result()
        self._observe_outputs()
        rows = [row for row in self.pool.read_json("jobs") if row["is_detached"]]
        for job, sample in zip(self.jobs, self.samples):
            job.rows = [row for row in rows if row["job_key"] == job.job_key]
            job.has_correct_output = sample.has_correct_output()
            job.remaining_paths = list(map(str, list_temporary_files(sample)))
            self.coverage.update(f"jobs {row['state']}" for row in job.rows)
            log = self.pool.run_command("logs", job.accepted_job_ids[0]).stdout
            self.coverage["controllers"] += log.count("the controller of epoch")
        return [
            Violation(rule.__name__, str(rule.__doc__), None, evidence)
            for job in self.jobs
            for rule in jobs.RULES
            for evidence in rule(job)
        ]
