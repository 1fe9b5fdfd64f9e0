"""Draws a schedule of overlapping faults from a seed, and applies it to a local pool."""

import bisect
import contextlib
import os
import random
import signal
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from local_pool import LocalPool, wait_until

from promises.client import Client
from promises.history import ORDERLY_RESTART_KIND, STORE_HOSTS
from promises.resources import list_snapshots
from promises.scenarios import draw_log_uniform, draw_skewed_index

LINK_MBIT = 1000  # Without a cap, transfers would end before a fault could interrupt them.
MIN_FAULT_SECONDS = 0.2
MAX_FAULT_SECONDS = 12.0  # Longer than a host's lease and the pool's page source timeout.

# Each kind's `flockfork local` arguments, without the host: first to inject it, then to end it.
FAULT_COMMANDS = {
    "kill": ("fault kill", "fault restart"),
    "kill-daemon": ("fault kill-daemon", "fault restart"),
    "wipe": ("fault kill", "fault wipe"),
    "pause": ("fault pause", "fault resume"),
    "isolate": ("fault isolate", "fault heal"),
    "isolate-inbound": ("fault isolate-inbound", "fault heal"),
    "isolate-outbound": ("fault isolate-outbound", "fault heal"),
    "drop-multicast": ("fault drop-multicast", "fault heal"),
    "fill-disk": ("fault fill-disk", "fault free-disk"),
    "light-loss": ("link --loss-percent=2", "link --loss-percent=0"),
    "heavy-loss": ("link --loss-percent=30", "link --loss-percent=0"),
    "slow-link": ("link --link-mbit=10", f"link --link-mbit={LINK_MBIT}"),
}
HOST_FAULT_KINDS = tuple(kind for kind in FAULT_COMMANDS if kind != "wipe")
# The host runs on during this fault, and then restarts with its disk of the fault's start.
OLD_DISK_KIND = "old-disk"
# The host's replicas move while other hosts fail. A drain excuses no error.
DRAIN_KIND = "drain"
# The link gets worse in these steps, each for an equal part of the fault's duration.
DEGRADING_LINK_KIND = "degrading-link"
LINK_STEPS = ((200, 0), (50, 1), (10, 5), (2, 20))  # Mbit/s and percentage of lost packets.
# Ends the snapshots that serve forks, and those that are retained for repeat forks.
KILL_SNAPSHOTS_KIND = "kill-snapshots"
PARTIAL_FAULT_KINDS = (ORDERLY_RESTART_KIND, DEGRADING_LINK_KIND, KILL_SNAPSHOTS_KIND)
PROCESS_FAULT_KINDS = ("kill", "kill-daemon", "kill-daemon", "pause")
STORE_FAULT_KINDS = ("kill", "pause", "isolate", "isolate-inbound", "isolate-outbound")
# In a schedule, stands for the host that evaluates the queue when the fault starts.
EVALUATOR_HOST = "evaluator"
EVALUATOR_FAULT_KINDS = ("kill", "kill-daemon", ORDERLY_RESTART_KIND, "pause", "isolate")


@dataclass(frozen=True, order=True)
class Fault:
    start_seconds: float
    end_seconds: float
    host: str
    kind: str

    def overlaps(self, other: "Fault") -> bool:
        return self.start_seconds < other.end_seconds and other.start_seconds < self.end_seconds


class FaultSchedule:
    """Faults that overlap only on different hosts, and that all end within `duration_seconds`."""

    def __init__(self, seed: str, hosts: Sequence[str], duration_seconds: float) -> None:
        self.faults: list[Fault] = []
        self._random = random.Random(seed)
        self._hosts = hosts
        self._duration_seconds = duration_seconds

    def add_mixed_faults(self) -> None:
        """Adds about one fault per second, of every kind.

        Results survive the loss of any one host, so one host loses its disk, and at most one etcd
        member. That disk comes back empty, or with old contents.
        Some schedules spare the store or the first hosts, which run most parents, because the
        rules demand more of a fork that such faults did not disturb.
        """
        choose = self._random.choice
        self._add_fault(choose(self._hosts), "wipe", MAX_FAULT_SECONDS)
        if self._random.random() < 2 / 3:
            if self._random.random() < 1 / 2:
                self._add_fault(choose(STORE_HOSTS), "wipe", MAX_FAULT_SECONDS)
            for _ in range(round(self._duration_seconds / 6)):
                self._add_fault(choose(STORE_HOSTS), choose(STORE_FAULT_KINDS), MAX_FAULT_SECONDS)
        hosts = choose([self._hosts, self._hosts[::-1]])
        for _ in range(round(self._duration_seconds)):
            host = hosts[draw_skewed_index(self._random, len(hosts))]
            kind = choose((*PROCESS_FAULT_KINDS, *HOST_FAULT_KINDS))
            self._add_fault(host, kind, MAX_FAULT_SECONDS)
        # Drawn last, so that the choice leaves the rest of a seed's schedule unchanged.
        self.faults = [
            replace(fault, kind=choose(["wipe", OLD_DISK_KIND])) if fault.kind == "wipe" else fault
            for fault in self.faults
        ]
        for _ in range(round(self._duration_seconds / 10)):
            self._add_fault(choose(self._hosts), DRAIN_KIND, MAX_FAULT_SECONDS)

    def add_rapid_faults(self) -> None:
        """Adds many short faults, mostly on parents' hosts, to hit windows of a few ms."""
        for _ in range(round(self._duration_seconds * 4)):
            host = self._hosts[draw_skewed_index(self._random, len(self._hosts))]
            self._add_fault(host, self._random.choice(PROCESS_FAULT_KINDS), MIN_FAULT_SECONDS)
        for _ in range(round(self._duration_seconds / 10)):
            self._add_fault(self._random.choice(STORE_HOSTS), "kill", MIN_FAULT_SECONDS)

    def add_partial_faults(self) -> None:
        """Adds faults that a host survives, about one in three seconds."""
        for index in range(round(self._duration_seconds / 3)):
            host = self._hosts[draw_skewed_index(self._random, len(self._hosts))]
            kind = PARTIAL_FAULT_KINDS[index % len(PARTIAL_FAULT_KINDS)]
            is_long = kind == DEGRADING_LINK_KIND
            self._add_fault(host, kind, MAX_FAULT_SECONDS if is_long else MIN_FAULT_SECONDS)

    def add_worker_faults(self) -> None:
        """Adds faults of every kind on the hosts that run the fewest parents, and none of etcd."""
        hosts = self._hosts[len(self._hosts) // 3 :]
        for _ in range(round(self._duration_seconds / 2)):
            kinds = (*PROCESS_FAULT_KINDS, *HOST_FAULT_KINDS, *PARTIAL_FAULT_KINDS)
            host, kind = self._random.choice(hosts), self._random.choice(kinds)
            self._add_fault(host, kind, MAX_FAULT_SECONDS)

    def add_evaluator_faults(self) -> None:
        for _ in range(round(self._duration_seconds / 8)):
            kind = self._random.choice(EVALUATOR_FAULT_KINDS)
            self._add_fault(EVALUATOR_HOST, kind, MAX_FAULT_SECONDS)

    def _add_fault(self, host: str, kind: str, max_seconds: float) -> None:
        start_seconds = self._random.uniform(0, self._duration_seconds - 1)
        end_seconds = start_seconds + draw_log_uniform(self._random, MIN_FAULT_SECONDS, max_seconds)
        fault = Fault(start_seconds, min(end_seconds, self._duration_seconds), host, kind)
        if not any(other.host == host and other.overlaps(fault) for other in self.faults):
            bisect.insort(self.faults, fault)


def apply_schedule(client: Client, schedule: Sequence[Fault]) -> None:
    """Returns once every fault has been injected, ended and recorded."""
    origin = time.monotonic()
    host_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)

    def sleep_until(offset_seconds: float) -> None:
        time.sleep(max(0, origin + offset_seconds - time.monotonic()))

    def apply_fault(fault: Fault, **fields: object) -> None:
        with host_locks[fault.host]:
            _restart_crashed_daemons(client, [fault.host])
            if fault.kind == DRAIN_KIND:
                with _drain_host(client, fault.host):
                    sleep_until(fault.end_seconds)
                return
            fields |= {"host": fault.host, "action": fault.kind, "start_time": time.time()}
            with INJECTORS.get(fault.kind, _inject_fault)(client, fault):
                sleep_until(fault.end_seconds)
            client.record_event("fault", end_time=time.time(), **fields)

    def apply_host_faults(host: str) -> None:
        for fault in (fault for fault in schedule if fault.host == host):
            sleep_until(fault.start_seconds)
            if host != EVALUATOR_HOST:
                apply_fault(fault)
            elif (evaluator := _find_evaluator(client)) and not host_locks[evaluator].locked():
                apply_fault(replace(fault, host=evaluator), is_evaluator=True)

    hosts = {fault.host for fault in schedule}
    with ThreadPoolExecutor(len(hosts) or 1) as executor:
        list(executor.map(apply_host_faults, hosts))
    _restart_crashed_daemons(client, hosts=None)


def _find_evaluator(client: Client) -> str:
    """Returns "" if no fork is queued, or the first etcd member does not answer."""
    pool = LocalPool(Path(client.environment["FLOCKFORK_POOL"]))
    arguments = ("get", "/flockfork/fork-queue/evaluator", "--print-value-only")
    options = ("--consistency=s", "--command-timeout=1s", "--dial-timeout=1s")
    return pool.run_etcdctl(STORE_HOSTS[0], *arguments, *options, check=False).strip()


def _run_local_command(client: Client, host: str, command: str, *arguments: object) -> None:
    result = client.run_command("local", command, host, *arguments, timeout_seconds=120)
    if result.returncode != 0:
        client.record_event("recovery_failure", command=result.args, error=result.stderr)


@contextlib.contextmanager
def _inject_fault(client: Client, fault: Fault) -> Iterator[None]:
    injection, removal = FAULT_COMMANDS[fault.kind]
    _run_local_command(client, fault.host, *injection.split())
    yield
    _run_local_command(client, fault.host, *removal.split())


@contextlib.contextmanager
def _roll_back_disk(client: Client, fault: Fault) -> Iterator[None]:
    data_directory = Path(client.environment["FLOCKFORK_POOL"], fault.host, "data")

    def replace_contents(source: Path, destination: Path) -> None:
        script = 'find "$2" -mindepth 1 -delete && cp --archive "$1/." "$2"'
        _run_local_command(client, fault.host, "fault", "kill")
        _run_local_command(
            client, fault.host, "exec", "--", "sh", "-c", script, "sh", source, destination
        )
        _run_local_command(client, fault.host, "fault", "restart")

    with tempfile.TemporaryDirectory() as backup_directory:
        replace_contents(data_directory, Path(backup_directory))
        yield
        replace_contents(Path(backup_directory), data_directory)


@contextlib.contextmanager
def _restart_daemon(client: Client, fault: Fault) -> Iterator[None]:
    _run_local_command(client, fault.host, "fault", "restart")
    yield


@contextlib.contextmanager
def _degrade_link(client: Client, fault: Fault) -> Iterator[None]:
    def set_link(link_mbit: int, loss_percent: int) -> None:
        options = (f"--link-mbit={link_mbit}", f"--loss-percent={loss_percent}")
        _run_local_command(client, fault.host, "link", *options)

    for step in LINK_STEPS:
        set_link(*step)
        time.sleep((fault.end_seconds - fault.start_seconds) / len(LINK_STEPS))
    yield
    set_link(LINK_MBIT, 0)


@contextlib.contextmanager
def _kill_snapshots(client: Client, fault: Fault) -> Iterator[None]:
    for row in client.read_listing("local", "status") or []:
        for pid in list_snapshots(row["pid"]) if row["host"] == fault.host else ():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    yield


# The kinds that FAULT_COMMANDS cannot describe.
INJECTORS = {
    OLD_DISK_KIND: _roll_back_disk,
    ORDERLY_RESTART_KIND: _restart_daemon,
    DEGRADING_LINK_KIND: _degrade_link,
    KILL_SNAPSHOTS_KIND: _kill_snapshots,
}


@contextlib.contextmanager
def _drain_host(client: Client, host: str) -> Iterator[None]:
    """`host` was certainly draining from the event's start_time to its end_time."""
    call_time = time.time()
    is_confirmed = client.run_command("drain", host, "--no-wait").returncode == 0
    start_time = time.time()
    yield
    times = {"call_time": call_time, "start_time": start_time, "end_time": time.time()}
    # The command fails while etcd has no quorum.
    wait_until(lambda: not client.run_command("drain", host, "--cancel").returncode)
    if is_confirmed:
        client.record_event("drain", host=host, **times)


def _restart_crashed_daemons(client: Client, hosts: Sequence[str] | None) -> None:
    """A daemon that has ended without a fault is a violation, which a later fault would hide."""
    for row in client.read_listing("local", "status") or []:
        if not row["pid"] and (hosts is None or row["host"] in hosts):
            client.record_event("recovery_failure", host=row["host"], error="the daemon has exited")
            client.run_command("local", "fault", row["host"], "restart")
