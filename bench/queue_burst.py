#!/usr/bin/python3
"""Submits a burst of jobs to the local pool in FLOCKFORK_POOL, and prints its figures as JSON.

Each job is a Python `map` whose tasks sleep. The pool needs max_clone_count=1, and the jobs must
fill it for 30 s. Further jobs are queued behind them, and then their processes or hosts are killed.
Exits with status 1 if a job failed, a killed one was started, or etcd keeps an unfinished fork.
"""

import argparse
import functools
import json
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, attach_pool
from etcd_member import list_etcd_members

BENCH_DIRECTORY = Path(__file__).resolve().parent
UNFINISHED_FORK_PREFIXES = ("fork-queue/entries/", "queued-forks/", "active-forks/")
VICTIM_COUNT = 4  # For each of the two faults.
WAIT_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--jobs", type=int, default=1000, help="number of jobs")
    add_flag("--clones", type=int, default=4, help="clones per job")
    add_flag("--tasks", type=int, default=24, help="tasks per job")
    add_flag("--task-seconds", type=float, default=2, help="duration of a task")
    add_flag("--timeout-seconds", type=float, default=600, help="limit for one job")
    add_flag("--usable-hosts", type=int, help="drains the others, which saves threads")
    add_flag("--parents", nargs="+", help="submitting hosts; by default all but the killed ones")
    add_flag("--binary-directory", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    return parser.parse_args()


def wait_until(condition: Callable[[], bool], description: str) -> float:
    """Returns the seconds until `condition` was true."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > WAIT_TIMEOUT_SECONDS:
            raise BenchmarkError(f"timeout of {WAIT_TIMEOUT_SECONDS} s for: {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return round(time.monotonic() - start_time, 1)


def start_job(pool: BenchmarkPool, options: argparse.Namespace, host: str) -> subprocess.Popen[str]:
    guest = [sys.executable, BENCH_DIRECTORY / "guests" / "burst_guest.py"]
    arguments = [options.clones, options.tasks, options.task_seconds]
    return pool.start_command(
        "run", "--host", host, "--", *guest, *arguments,
        stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
    )


def run_job(pool: BenchmarkPool, options: argparse.Namespace, host: str) -> str | None:
    """Returns the last line of the job's error, if it failed."""
    process = start_job(pool, options, host)
    try:
        errors = process.communicate(timeout=options.timeout_seconds)[1].strip()
    except subprocess.TimeoutExpired:
        process.kill()
        return f"unfinished after --timeout-seconds={options.timeout_seconds}"
    errors = errors or f"exit status {process.returncode}"
    return errors.splitlines()[-1] if process.returncode != 0 else None


def kill_queued_submitters(
    pool: BenchmarkPool, options: argparse.Namespace, hosts: Sequence[str]
) -> JsonObject:
    """Queues a job from each of `hosts`. Kills the processes of one half, and the other hosts."""

    def list_queued_forks(parent_hosts: Sequence[str]) -> list[str]:
        forks = [fork for fork in pool.read_json("forks") if fork["state"] == "queued"]
        return [fork["fork_id"] for fork in forks if fork["parent_host"] in parent_hosts]

    def wait_for_removal(parent_hosts: Sequence[str]) -> float:
        description = f"no fork of {parent_hosts} is queued"
        return wait_until(lambda: not list_queued_forks(parent_hosts), description)

    processes = [start_job(pool, options, host) for host in hosts]
    try:
        wait_until(lambda: len(list_queued_forks(hosts)) == len(hosts), "the last jobs are queued")
        fork_ids = list_queued_forks(hosts)
        for process in processes[:VICTIM_COUNT]:
            process.kill()
        process_seconds = wait_for_removal(hosts[:VICTIM_COUNT])
        for host in hosts[VICTIM_COUNT:]:
            pool.run_command("local", "fault", host, "kill")
        host_seconds = wait_for_removal(hosts[VICTIM_COUNT:])
    finally:
        for process in processes:
            process.kill()
            process.communicate()
    for host in hosts[VICTIM_COUNT:]:
        pool.run_command("local", "fault", host, "restart")
    forks = [pool.read_json("inspect", fork_id) for fork_id in fork_ids]
    return {
        "dequeue_seconds": {"killed_process": process_seconds, "killed_host": host_seconds},
        "killed_job_clone_count": sum(len(fork["members"]) for fork in forks),
    }


def select_hosts(pool: BenchmarkPool, host_count: int | None) -> list[str]:
    """Returns `host_count` of the ready hosts, and drains the others."""
    ready_hosts = sorted(pool.get_ready_addresses())
    hosts = ready_hosts[:host_count]
    with ThreadPoolExecutor(16) as executor:
        drain_host = functools.partial(pool.run_command, "drain", "--no-wait")
        list(executor.map(drain_host, ready_hosts[len(hosts) :]))
    return hosts


def run_burst(pool: BenchmarkPool, options: argparse.Namespace) -> JsonObject:
    hosts = select_hosts(pool, options.usable_hosts)
    victim_hosts = hosts[-2 * VICTIM_COUNT :]
    parents = options.parents or hosts[: -len(victim_hosts)]
    etcd = list_etcd_members(pool)[0]
    earlier_keys = set(etcd.list_keys("/flockfork/summaries/"))

    def are_jobs_submitted() -> bool:
        fork_count = len(set(etcd.list_keys("/flockfork/summaries/")) - earlier_keys)
        return fork_count + sum(job.done() and bool(job.result()) for job in jobs) >= len(jobs)

    def are_forks_finished() -> bool:
        return not any(etcd.list_keys(f"/flockfork/{name}") for name in UNFINISHED_FORK_PREFIXES)

    start_time = time.monotonic()
    with ThreadPoolExecutor(options.jobs) as executor:
        jobs = [
            executor.submit(run_job, pool, options, parents[index % len(parents)])
            for index in range(options.jobs)
        ]
        wait_until(are_jobs_submitted, "every job has a fork record")
        submission_seconds = time.monotonic() - start_time
        victim_figures = kill_queued_submitters(pool, options, victim_hosts)
    duration_seconds = time.monotonic() - start_time
    wait_until(are_forks_finished, f"etcd has no key under {UNFINISHED_FORK_PREFIXES}")
    errors = Counter(filter(None, (job.result() for job in jobs)))
    return {
        "job_count": options.jobs,
        "failed_job_count": errors.total(),
        "fork_states": Counter(fork["state"] for fork in pool.read_json("forks")),
        "submission_seconds": round(submission_seconds, 1),
        "duration_seconds": round(duration_seconds, 1),
        "floor_seconds": round(options.jobs * options.tasks * options.task_seconds / len(hosts), 1),
        **victim_figures,
        "most_common_errors": dict(errors.most_common(3)),
    }


def main() -> int:
    options = parse_arguments()
    pool = attach_pool(options.binary_directory.resolve())
    pool.environment["PYTHONPATH"] = str(pool.binary_directory.parent / "lib/python3/dist-packages")
    figures = run_burst(pool, options)
    print(json.dumps(figures, indent=2))
    return 1 if figures["failed_job_count"] or figures["killed_job_clone_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
