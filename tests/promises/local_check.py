"""The whole check on a local pool, as a series of episodes.

An episode runs jobs under a schedule of faults, ends the faults, audits and removes every fork,
and looks for leaks. It has a history of its own.
"""

import contextlib
import functools
import os
import re
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, LocalPool, get_guest_path, wait_until
from storage.s3_server import run_s3_server
from storage.storage_network import StorageNetwork

from promises import faults, resources
from promises.client import LIVENESS_SECONDS, Client, stage_installation, stage_workload
from promises.detached_parents import audit_detached_parents
from promises.fault_injection import apply_schedule
from promises.fault_log import STORE_HOSTS
from promises.faults import FaultSchedule
from promises.history import Event, History, read_events
from promises.load import run_load
from promises.repeat_scenarios import RepeatScenarioGenerator
from promises.requests import FULL_POOL_SETTINGS
from promises.scenarios import ScenarioGenerator, ScenarioLimits
from promises.storage_scenarios import run_storage_job
from promises.store_probe import run_store_probe
from promises.task_scenarios import TaskScenarioGenerator

# The jobs and the fault schedules of each kind of episode.
PROFILES: dict[str, tuple[type[ScenarioGenerator], list[Callable[[FaultSchedule], None]]]] = {
    "faultless": (ScenarioGenerator, []),
    "mixed": (ScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "rapid": (ScenarioGenerator, [FaultSchedule.add_rapid_faults]),
    "partial": (ScenarioGenerator, [FaultSchedule.add_partial_faults]),
    "compound": (ScenarioGenerator, [FaultSchedule.add_compound_faults]),
    "drains": (ScenarioGenerator, [FaultSchedule.add_rolling_drains]),
    "replacements": (ScenarioGenerator, [FaultSchedule.add_replacements]),
    "repeat-faultless": (RepeatScenarioGenerator, []),
    "repeat-partial": (RepeatScenarioGenerator, [FaultSchedule.add_partial_faults]),
    "repeat-mixed": (RepeatScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "resident-faultless": (ScenarioGenerator, []),
    "resident-partial": (ScenarioGenerator, [FaultSchedule.add_partial_faults]),
    "resident-mixed": (ScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "detached-mixed": (ScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "detached-drains": (ScenarioGenerator, [FaultSchedule.add_rolling_drains]),
    "sort-faultless": (ScenarioGenerator, []),
    "sort-mixed": (ScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "sort-compound": (ScenarioGenerator, [FaultSchedule.add_compound_faults]),
    "marked-workers": (ScenarioGenerator, [FaultSchedule.add_worker_faults]),
    "marked-mixed": (ScenarioGenerator, [FaultSchedule.add_mixed_faults]),
    "storage-workers": (ScenarioGenerator, [FaultSchedule.add_worker_faults]),
    "tasks-faultless": (TaskScenarioGenerator, []),
    "tasks-mixed": (
        TaskScenarioGenerator,
        [FaultSchedule.add_partial_faults, FaultSchedule.add_mixed_faults],
    ),
    # These need LocalOptions.has_backlog.
    "backlog-faultless": (ScenarioGenerator, []),
    "backlog-workers": (ScenarioGenerator, [FaultSchedule.add_worker_faults]),
    "backlog-compound": (ScenarioGenerator, [FaultSchedule.add_compound_faults]),
    "backlog-drains": (ScenarioGenerator, [FaultSchedule.add_rolling_drains]),
    "backlog-partial": (
        ScenarioGenerator,
        [FaultSchedule.add_partial_faults, FaultSchedule.add_evaluator_faults],
    ),
    "backlog-mixed": (
        ScenarioGenerator,
        [FaultSchedule.add_mixed_faults, FaultSchedule.add_evaluator_faults],
    ),
}
SPARE_SEARCH_PATTERN = re.compile(r"fork_id=(\S+) sought spares")
MIN_DISK_MIB = 256
DISK_AUDIT_SECONDS = 420.0  # The audit deletes at an age of 2 minutes, and runs every 5 minutes.
SOURCE_TIMEOUT_SECONDS = 8  # Below MAX_FAULT_SECONDS, so that clones do lose their page source.
RESTART_TIMEOUT_SECONDS = 20  # Above MAX_FAULT_SECONDS, so that a restart can outwait a fault.


@dataclass(frozen=True)
class LocalOptions:
    transport: str = "multicast"
    host_count: int = 9
    job_count: int = 8
    max_image_mib: int = 32
    episode_seconds: float = 30.0
    mtu: int = 1500  # A page then spans several datagrams.
    has_backlog: bool = False  # Selects small hosts, and the jobs of backlog.py.
    slack_seconds: float = 0.5  # See History.slack_seconds.
    # Ages leftover files and restarts their daemon, instead of waiting DISK_AUDIT_SECONDS.
    accelerates_disk_audit: bool = False
    settings: Mapping[str, object] = field(default_factory=dict)  # Override those of the check.


class LocalCheck:
    def __init__(
        self, pool: LocalPool, flockfork: Path, workload: Path, options: LocalOptions
    ) -> None:
        self._pool = pool
        self._flockfork = flockfork
        self._workload = workload
        self._options = options
        self._hosts = [f"host{index}" for index in range(options.host_count)]
        self._baseline = resources.count_resources(self._get_daemon_pids()["host0"])

    def run_episode(self, seed: str, profile: str, directory: Path) -> History:
        """Writes the history to `directory`, and the daemons' logs to its subdirectory logs."""
        options = self._options
        environment = LocalPool(self._pool.directory, self._flockfork).environment
        client = Client(self._flockfork, self._workload, directory, environment)
        limits = ScenarioLimits(options.host_count - 3, options.max_image_mib)
        schedule = FaultSchedule(seed, self._hosts, options.episode_seconds)
        generator_type, schedule_steps = PROFILES[profile]
        for add_faults in schedule_steps:
            add_faults(schedule)
        if options.has_backlog:
            hosts = tuple(self._hosts)
            limits = replace(limits, backlog_hosts=hosts, max_clone_seconds=options.episode_seconds)
        elif profile == "rapid":
            limits = ScenarioLimits(limits.max_clone_count, max_image_mib=4, burst_probability=0.8)
        elif profile.startswith(("resident", "detached", "sort", "marked")):
            limits = replace(limits, map_kind=profile.partition("-")[0])
        settings = _get_settings(options) | {"hosts": self._hosts}
        client.record_event("settings", slack_seconds=options.slack_seconds, **settings)
        try:
            with (
                run_store_probe(self._pool, directory),
                self._prepare_custom_jobs(profile) as run_job,
                run_load(
                    client, seed, self._hosts, limits, options.job_count, generator_type, run_job
                ),
            ):
                end_time = time.monotonic() + options.episode_seconds
                apply_schedule(client, schedule.faults)
                time.sleep(max(0, end_time - time.monotonic()))
                if (load_average := os.getloadavg()[0]) > len(os.sched_getaffinity(0)):
                    client.record_event("overload", load_average=load_average)
            if self._wait_for_recovery(client):
                self._audit_pool(client)
        finally:
            (directory / "logs").mkdir(exist_ok=True)
            for host in (*self._hosts, *STORE_HOSTS):
                shutil.copy(self._pool.directory / host / "log", directory / "logs" / host)
        for host in self._hosts:
            log = (directory / "logs" / host).read_text(errors="replace")
            client.record_event("spare_searches", fork_ids=SPARE_SEARCH_PATTERN.findall(log))
        return History(read_events(directory))

    @contextlib.contextmanager
    def _prepare_custom_jobs(self, profile: str) -> Iterator[Callable[..., None] | None]:
        if not profile.startswith("storage"):
            yield None
            return
        with run_s3_server(StorageNetwork(self._pool)) as server:
            yield functools.partial(run_storage_job, server)

    def _get_daemon_pids(self) -> dict[str, int]:
        return {row["host"]: row["pid"] for row in self._pool.read_json("local", "status")}

    def _wait_for_recovery(self, client: Client) -> bool:
        def is_pool_ready() -> bool:
            states = [row["state"] for row in client.read_listing("hosts") or []]
            return states == ["ready"] * len(self._hosts) and all(self._get_daemon_pids().values())

        try:
            return wait_until(is_pool_ready, LIVENESS_SECONDS)
        except TimeoutError:
            client.record_event(
                "recovery_failure", hosts=client.read_listing("hosts"), pids=self._get_daemon_pids()
            )
            return False

    def _audit_pool(self, client: Client) -> None:
        audit_detached_parents(client, self._pool, self._get_data_directories().values())
        fork_ids = client.audit_forks()
        client.record_paging_counters(self._hosts)
        self._record_leaks(client)
        # Unlike the audit's reports, these follow the exit of every clone.
        reports = {fork_id: self._pool.read_json("inspect", fork_id) for fork_id in fork_ids}
        history = History(read_events(client.history_directory))
        if reports and not any(self._find_fork_files(reports, history).values()):
            raise FileNotFoundError(f"no data directory has a file of {len(reports)} forks")
        self._record_missing_replicas(client, reports)
        client.remove_forks(fork_ids)
        self._record_leaked_files(client, lambda: self._find_fork_files(reports, history))
        self._probe_capacity(client)

    def _get_data_directories(self) -> dict[str, Path]:
        # A host's disk is mounted only in the pool's mount namespace.
        pids = self._get_daemon_pids()
        return {
            host: Path(f"/proc/{pids[host]}/root{self._pool.get_data_directory(host)}")
            for host in self._hosts
        }

    def _find_fork_files(
        self, reports: Mapping[str, Event], history: History
    ) -> dict[str, list[str]]:
        """Maps each host to the files that the removal of the forks in `reports` must delete."""
        return {
            host: [
                path
                for path in resources.find_fork_files(directory, reports.keys())
                if not resources.is_undecided_replica(path, reports, history)
            ]
            for host, directory in self._get_data_directories().items()
        }

    def _record_missing_replicas(self, client: Client, reports: Mapping[str, Event]) -> None:
        """Waits until every host has the file of each replica that the records assign to it."""
        directories = self._get_data_directories()
        incomplete_reports = list(reports.values())

        def have_all_replicas() -> bool:
            # The janitor may have moved a replica since the last report.
            incomplete_reports[:] = [
                self._pool.read_json("inspect", report["fork_id"])
                for report in incomplete_reports
                if not all(
                    (directories[host] / path).exists()
                    for host, path in resources.list_replicas(report)
                )
            ]
            return not incomplete_reports

        try:
            wait_until(have_all_replicas, resources.CLEANUP_SECONDS)
        except TimeoutError:
            client.record_event("recovery_failure", forks_with_missing_replicas=incomplete_reports)

    def _record_leaked_files(
        self, client: Client, find_files: Callable[[], dict[str, list[str]]]
    ) -> None:
        """A file that no record named is left to the daemon's periodic disk audit."""
        is_accelerated = self._options.accelerates_disk_audit
        for host, paths in find_files().items():
            if paths:
                client.record_event("orphan_files", paths=paths)
            if paths and is_accelerated:
                for path in paths:
                    with contextlib.suppress(FileNotFoundError):
                        os.utime(path, (0, 0))
                self._pool.inject_fault(host, "restart")
        timeout_seconds = resources.CLEANUP_SECONDS + (0 if is_accelerated else DISK_AUDIT_SECONDS)
        try:
            wait_until(lambda: not any(find_files().values()), timeout_seconds)
        except TimeoutError:
            client.record_event("leak", paths=find_files())

    def _record_leaks(self, client: Client) -> None:
        pids = self._get_daemon_pids()
        resources.record_leaks(client, {host: pids[host] for host in self._hosts}, self._baseline)

    def _probe_capacity(self, client: Client) -> None:
        """Needs every reservation of the pool at once: each host forks onto its successors."""
        settings = _get_settings(self._options)
        clone_count = settings["max_clone_count"]
        plan = {
            "clone_count": clone_count,
            "core_count": settings.get("core_count", 0) // clone_count,
            "timeout_ms": 30_000,
            "parent_ending": "close",
            "attempts": [[{"sleep_ms": 3_600_000}]],
        }
        with tempfile.TemporaryDirectory() as directory:
            prober = Client(FLOCKFORK_PATH, self._workload, Path(directory), client.environment)
            for index, host in enumerate(self._hosts, start=1):
                plan["clone_hosts"] = ",".join((2 * self._hosts)[index : index + clone_count])
                prober.run_job(host, {"forks": [plan]}, host)
            outcomes = History(read_events(Path(directory))).find_events("fork")
            if [outcome["result"] for outcome in outcomes] != [0] * len(self._hosts):
                client.record_event("recovery_failure", capacity_probes=outcomes)
            client.remove_forks([row["fork_id"] for row in client.read_listing("forks") or []])
            self._record_leaks(client)


def _get_settings(options: LocalOptions) -> dict[str, Any]:
    return {
        "max_clone_count": options.host_count - 1,
        "max_fork_count": 4 * options.host_count,
        "source_timeout_seconds": SOURCE_TIMEOUT_SECONDS,
        "retention.max_fork_count": 100_000,  # The audit needs every fork.
        "restart_timeout_seconds": RESTART_TIMEOUT_SECONDS,
        "min_tree_clone_count": 3,  # Larger forks then start through forwarding hosts.
        "cache.limit_mib": 4 * options.max_image_mib,
        **(FULL_POOL_SETTINGS if options.has_backlog else {}),
        **options.settings,
    }


@contextlib.contextmanager
def start_local_check(options: LocalOptions) -> Iterator[LocalCheck]:
    with tempfile.TemporaryDirectory(prefix="promises-") as name:
        directory = Path(name)
        workload = get_guest_path("promise_workload")
        workload = stage_workload(workload, BUILD_DIRECTORY / "lib", directory)
        flockfork = stage_installation(BUILD_DIRECTORY, directory)  # Other users run it too.
        os.mkdir(directory / "pool", 0o755)
        pool = LocalPool(directory / "pool")
        try:
            pool.start_pool(
                options.host_count,
                _get_settings(options),
                transport=options.transport,
                link_mbit=faults.LINK_MBIT,
                disk_mib=max(MIN_DISK_MIB, 4 * options.max_image_mib),
                mtu=options.mtu,
            )
            yield LocalCheck(pool, flockfork, workload, options)
        finally:
            pool.stop_pool()
