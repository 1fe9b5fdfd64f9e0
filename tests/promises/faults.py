"""Draws a schedule of overlapping faults from a seed, and applies it to a local pool."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from promises.client import Client
from promises.history import STORE_HOSTS
from promises.scenarios import draw_log_uniform, draw_skewed_index

LINK_MBIT = 1000  # Without a cap, transfers would end before a fault could interrupt them.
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
STORE_FAULT_KINDS = ("kill", "pause", "isolate", "isolate-inbound", "isolate-outbound")


@dataclass(frozen=True)
class Fault:
    start_seconds: float
    end_seconds: float
    host: str
    kind: str

    def overlaps(self, other: "Fault") -> bool:
        return self.start_seconds < other.end_seconds and other.start_seconds < self.end_seconds


def draw_schedule(seed: str, hosts: Sequence[str], duration_seconds: float) -> list[Fault]:
    """Returns about one fault per second, each ending within `duration_seconds`.

    Results survive the loss of any one host, so one host is wiped, and at most one etcd member.
    In a third of the schedules the store has no fault, which makes the rules stricter.
    """
    generator = random.Random(seed)
    schedule: list[Fault] = []

    def add_fault(host: str, kind: str, earliest_seconds: float = 0) -> None:
        start_seconds = generator.uniform(earliest_seconds, duration_seconds - 1)
        end_seconds = start_seconds + draw_log_uniform(generator, 0.2, MAX_FAULT_SECONDS)
        fault = Fault(start_seconds, min(end_seconds, duration_seconds), host, kind)
        if not any(other.host == host and other.overlaps(fault) for other in schedule):
            schedule.append(fault)

    add_fault(generator.choice(hosts), "wipe", earliest_seconds=duration_seconds / 3)
    if generator.random() < 2 / 3:
        if generator.random() < 1 / 2:
            add_fault(generator.choice(STORE_HOSTS), "wipe")
        for _ in range(round(duration_seconds / 6)):
            add_fault(generator.choice(STORE_HOSTS), generator.choice(STORE_FAULT_KINDS))
    # The first hosts run most parents. Half of the schedules spare them, again for stricter rules.
    targets = hosts if generator.random() < 1 / 2 else hosts[::-1]
    for _ in range(round(duration_seconds * 0.8)):
        host = targets[draw_skewed_index(generator, len(targets))]
        add_fault(host, generator.choice(("kill", "kill-daemon", "pause", *HOST_FAULT_KINDS)))
    return sorted(schedule, key=lambda fault: fault.start_seconds)


def apply_schedule(client: Client, schedule: Sequence[Fault]) -> None:
    """Returns once every fault has been injected, ended and recorded."""
    origin = time.monotonic()

    def run_step(host: str, arguments: str, offset_seconds: float) -> None:
        time.sleep(max(0, origin + offset_seconds - time.monotonic()))
        command, option = arguments.split()
        result = client.run_command("local", command, host, option, timeout_seconds=120)
        if result.returncode != 0:
            client.record_event("recovery_failure", command=result.args, error=result.stderr)

    def apply_host_faults(host: str) -> None:
        for fault in (fault for fault in schedule if fault.host == host):
            time.sleep(max(0, origin + fault.start_seconds - time.monotonic()))
            _restart_crashed_daemons(client, [host])
            start_time = time.time()
            injection, removal = FAULT_COMMANDS[fault.kind]
            run_step(host, injection, fault.start_seconds)
            run_step(host, removal, fault.end_seconds)
            client.record_event(
                "fault", host=host, action=fault.kind, start_time=start_time, end_time=time.time()
            )

    hosts = {fault.host for fault in schedule}
    with ThreadPoolExecutor(len(hosts) or 1) as executor:
        list(executor.map(apply_host_faults, hosts))
    _restart_crashed_daemons(client, hosts=None)


def _restart_crashed_daemons(client: Client, hosts: Sequence[str] | None) -> None:
    """A daemon that has ended without a fault is a violation, which a later fault would hide."""
    for row in client.read_listing("local", "status") or []:
        if not row["pid"] and (hosts is None or row["host"] in hosts):
            client.record_event("recovery_failure", host=row["host"], error="the daemon has exited")
            client.run_command("local", "fault", row["host"], "restart")
