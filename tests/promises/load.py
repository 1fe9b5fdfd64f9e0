"""Keeps several random jobs running at once."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace

from promises.backlog import JOB_RUNNERS, BacklogJob
from promises.client import LIVENESS_SECONDS, Client
from promises.detached_parents import run_detached_parent_job
from promises.history import SINGLE_JOB_USER_IDS, read_file_events
from promises.map_scenarios import (
    RESIDENT_COMMAND,
    MapScenario,
    draw_map_scenario,
    draw_resident_scenario,
    draw_sort_scenario,
)
from promises.marked_scenarios import draw_marked_scenario
from promises.requests import USER_IDS, draw_request
from promises.scenarios import ScenarioGenerator, ScenarioLimits, draw_skewed_index

SINGLE_JOB_USER_PROBABILITY = 0.1
MAP_JOB_PROBABILITY = 0.1
JOBS_PER_RESIDENT_PARENT = 6
BACKLOG_INTERFACES = ("resident", "elastic", "map", "python", "sort", "fixed", "elastic")
MIN_JOB_INTERVAL_SECONDS = 0.25  # Keeps a worker from spinning while its host is down.


@contextlib.contextmanager
def run_load(
    client: Client,
    seed: str,
    hosts: Sequence[str | None],
    limits: ScenarioLimits,
    job_count: int,
    generator_type: type[ScenarioGenerator] = ScenarioGenerator,
    run_custom_job: Callable[[Client, str, str | None], None] | None = None,
) -> Iterator[None]:
    """Runs `job_count` jobs at a time during the block, with parents mostly on the first `hosts`.

    The block must end all faults: afterwards, the jobs that still run get LIVENESS_SECONDS.
    `run_custom_job` replaces all jobs, and receives each one's name and host.
    """
    stop_event = threading.Event()

    def run_resident_jobs(name: str, parent_host: str | None, uid: int) -> None:
        if parent_host in client.maintained_hosts:  # `drain` waits for every resident parent's job.
            return
        command = (*RESIDENT_COMMAND, limits.format_task_seconds())
        with client.serve_parent(name, command, parent_host, uid) as is_serving:

            def run_job(job: str) -> None:
                generator = random.Random(job)
                scenario = draw_resident_scenario(generator, name, limits.max_clone_count)
                if not is_serving() or stop_event.is_set():
                    return
                if limits.backlog_hosts:
                    request = draw_request(generator, limits.backlog_hosts, limits.max_clone_count)
                else:
                    request = scenario.get_request()
                request = replace(request, uid=uid)
                client.record_request(job, "resident", request, parent_name=name)
                client.run_map_job(job, scenario.apply_request(request), generator.choice(hosts))

            jobs = [f"{name}-{index}" for index in range(JOBS_PER_RESIDENT_PARENT)]
            with ThreadPoolExecutor(2) as job_executor:
                list(job_executor.map(run_job, jobs))

    def run_map_job(job: str, scenario: MapScenario, host: str | None, uid: int) -> None:
        request = replace(scenario.get_request(), uid=uid)
        client.record_request(job, "sort" if scenario.is_bam else "map", request)
        client.run_map_job(job, scenario.apply_request(request), host)

    def run_jobs(worker_index: int) -> None:
        worker_seed = f"{seed}-{worker_index}"
        generator = random.Random(worker_seed)
        scenarios = generator_type(worker_seed, limits)
        detached_parent: tuple[str, int] | None = None  # Its name and owner.
        for job_index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            job = f"{worker_seed}-{job_index}"
            next_job_time = time.monotonic() + MIN_JOB_INTERVAL_SECONDS
            host = hosts[draw_skewed_index(generator, len(hosts))]
            map_uid = random.Random(job).choice(USER_IDS)
            if run_custom_job:
                run_custom_job(client, job, host)
            elif limits.backlog_hosts:
                request = draw_request(generator, limits.backlog_hosts, limits.max_clone_count)
                interface = BACKLOG_INTERFACES[(worker_index + job_index) % len(BACKLOG_INTERFACES)]
                if interface == "resident":
                    run_resident_jobs(job, host, request.uid)
                else:
                    JOB_RUNNERS[interface](BacklogJob(client, job, host, request, limits))
            elif limits.map_kind == "sort":
                scenario = draw_sort_scenario(generator, limits.max_clone_count)
                run_map_job(job, scenario, host, map_uid)
            elif limits.map_kind == "marked":
                scenario = draw_marked_scenario(generator, limits.max_clone_count)
                run_map_job(job, scenario, host, map_uid)
            elif limits.map_kind == "resident":
                run_resident_jobs(job, host, map_uid)
            elif detached_parent:
                run_detached_parent_job(client, job, *detached_parent, host, limits.max_clone_count)
            elif limits.map_kind == "detached":
                if client.detach_parent(job, RESIDENT_COMMAND, host, map_uid):
                    detached_parent = job, map_uid
            elif generator.random() < MAP_JOB_PROBABILITY:
                scenario = draw_map_scenario(generator, limits.max_clone_count)
                run_map_job(job, scenario, host, map_uid)
            else:
                client.run_job(job, scenarios.draw_scenario(), host, _draw_user_id(generator))
            if generator.random() < 0.3:
                for fork_id in _get_fork_ids(client, job)[:1]:
                    client.observe_fork(fork_id, 1, is_audit=False)
            stop_event.wait(next_job_time - time.monotonic())

    with ThreadPoolExecutor(job_count) as executor:
        workers = [executor.submit(run_jobs, index) for index in range(job_count)]
        try:
            yield
            stop_event.set()
            wait(workers, timeout=LIVENESS_SECONDS)
        finally:
            stop_event.set()
            client.kill_jobs()
        for worker in workers:
            worker.result()


def _draw_user_id(generator: random.Random) -> int:
    if generator.random() < SINGLE_JOB_USER_PROBABILITY:
        # Not from the seed, because the pool's caches can outlive a run with the same seed.
        return random.SystemRandom().choice(SINGLE_JOB_USER_IDS)
    return generator.choice(USER_IDS)


def _get_fork_ids(client: Client, job: str) -> list[str]:
    path = client.get_job_path(job)
    events = read_file_events(path) if path.exists() else []
    return [event["fork_id"] for event in events if event["kind"] == "member_start"]
