"""The faults that `load_generator.py --faults` injects into a local pool."""

import contextlib
import random
import sys
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmark_pool import BenchmarkPool
from etcd_member import list_etcd_members

HOST_FAILURE_INTERVAL_SECONDS = 10
OUTAGE_SECONDS = 20


@contextlib.contextmanager
def inject_faults(pool: BenchmarkPool, hosts: Sequence[str], load_seconds: float) -> Iterator[None]:
    """Kills one of `hosts` every 10 s. Kills the etcd leader after a third of `load_seconds`, and
    isolates a tenth of the pool after two thirds. Every fault is undone before this returns."""
    shuffled_hosts = random.sample(hosts, len(hosts))
    isolated_count = len(pool.get_ready_addresses()) // 10
    is_finished = threading.Event()

    def cause_outage(targets: str, action: str, repair_action: str, seconds: float) -> None:
        print(f"{action}: {targets[:60]}", file=sys.stderr)
        pool.run_command("local", "fault", targets, action)
        is_finished.wait(seconds)
        pool.run_command("local", "fault", targets, repair_action)

    def kill_hosts() -> None:
        while not is_finished.is_set():
            host = random.choice(shuffled_hosts[isolated_count:])
            cause_outage(host, "kill", "restart", HOST_FAILURE_INTERVAL_SECONDS)

    def kill_store_leader() -> None:
        if is_finished.wait(load_seconds / 3):
            return
        for leader in [member for member in list_etcd_members(pool) if member.is_leader()]:
            cause_outage(leader.name, "kill", "restart", OUTAGE_SECONDS)

    def isolate_hosts() -> None:
        if isolated_count > 0 and not is_finished.wait(load_seconds * 2 / 3):
            targets = ",".join(shuffled_hosts[:isolated_count])
            cause_outage(targets, "isolate", "heal", OUTAGE_SECONDS)

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(task) for task in (kill_hosts, kill_store_leader, isolate_hosts)]
        try:
            yield
        finally:
            is_finished.set()
    for future in futures:
        future.result()
