#!/usr/bin/python3
"""Checks the traffic bounds of docs/protocol.md on a local pool, under faults.

Each case prints a JSON line. The figures are the bytes on the hosts' links, in images, from the
time at which the standby is complete. Needs root.
"""

import argparse
import itertools
import json
import sys
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from link_schedules import MAX_COPIES_PER_CLONE, RANDOM_PAGE_STRIDE
from local_pool import LocalPool, wait_until

FAULTS = ["takeover", "partition", "restarts"]
TRANSPORTS = ["multicast", "relay"]
CACHE_STATES = ["cold", "cached"]
MAX_SERVER_COPIES = 4  # 2 (1 + D), with one fault.
TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Case:
    fault: str
    transport: str
    cache_state: str
    clone_count: int = 64
    image_mib: int = 48
    link_mbit: float = 100

    def count_attempts(self) -> int:
        return self.clone_count * (2 if self.fault == "restarts" else 1)


@dataclass(frozen=True)
class Figures:
    seconds: float
    server_copies: float  # Of the parent's host or the standby, whichever has sent more.
    copies_per_attempt: float  # Of all hosts.

    def is_within_bounds(self) -> bool:
        return (
            self.server_copies <= MAX_SERVER_COPIES
            and self.copies_per_attempt <= MAX_COPIES_PER_CLONE
        )


def read_sent_bytes(pool: LocalPool) -> dict[str, int]:
    rows = pool.get_traffic().items()
    return {host: row["sent_bytes"] for host, row in rows if host.startswith("host")}


def measure_case(pool: LocalPool, case: Case, directory: Path) -> Figures:
    """Asserts that every clone has read the parent's bytes."""
    if case.cache_state == "cached":  # Each host then has half of the image.
        with tempfile.TemporaryDirectory() as earlier_directory:
            arguments = [case.count_attempts() + 2, case.image_mib // 2, 1, 1]
            pool.run_guest("scan_memory", earlier_directory, *arguments)
    (directory / "pause").touch()
    if case.fault == "restarts":
        (directory / "fail").touch()
    arguments = [case.clone_count, case.image_mib, 1, RANDOM_PAGE_STRIDE]
    parent = pool.start_guest("scan_memory", directory, *arguments)
    assert parent.stdout is not None
    fork_id = parent.stdout.readline().strip()
    assert fork_id, parent.communicate()[1]

    def find_standby() -> str | None:
        servers = pool.read_json("inspect", fork_id)["memory_servers"]
        return next((str(host) for host in servers if host != "host0"), None)

    standby = wait_until(find_standby, TIMEOUT_SECONDS)
    initial_bytes = read_sent_bytes(pool)

    def count_sent_copies() -> dict[str, float]:
        return {
            host: (sent_bytes - initial_bytes[host]) / (case.image_mib << 20)
            for host, sent_bytes in read_sent_bytes(pool).items()
        }

    start_time = time.monotonic()
    (directory / "pause").unlink()
    wait_until(lambda: count_sent_copies()["host0"] > 0.15, TIMEOUT_SECONDS)
    if case.fault == "takeover":
        pool.inject_fault("host0", "kill")
    elif case.fault == "partition":
        pool.inject_fault("host0", "isolate")
        time.sleep(4)
        pool.inject_fault("host0", "heal")
    pool.run_command("wait", fork_id, timeout_seconds=TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    copies = count_sent_copies()
    wrong_counts = [path.read_text() for path in directory.glob("[0-9]*")]
    assert wrong_counts == ["0"] * case.clone_count, f"wrong_counts={wrong_counts} with {case}"
    server_copies = max(copies["host0"], copies[standby])
    return Figures(seconds, server_copies, sum(copies.values()) / case.count_attempts())


def run_case(case: Case) -> Figures:
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = LocalPool(Path(directory))
        output_directory = Path(directory, "output")
        output_directory.mkdir()
        try:
            # The further hosts are for the parent, the standby and its successor.
            host_count = case.count_attempts() + 3
            pool.start_pool(host_count, transport=case.transport, link_mbit=case.link_mbit)
            return measure_case(pool, case, output_directory)
        finally:
            pool.stop_pool()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--transports", nargs="+", choices=TRANSPORTS, default=TRANSPORTS)
    parser.add_argument("--cache-states", nargs="+", choices=CACHE_STATES, default=CACHE_STATES)
    parser.add_argument("--clones", type=int, default=Case.clone_count)
    parser.add_argument("--image-mib", type=int, default=Case.image_mib)
    parser.add_argument("--link-mbit", type=float, default=Case.link_mbit)
    options = parser.parse_args()
    violation_count = 0
    combinations = itertools.product(options.faults, options.transports, options.cache_states)
    for fault, transport, cache_state in combinations:
        case = Case(
            fault, transport, cache_state, options.clones, options.image_mib, options.link_mbit
        )
        figures = run_case(case)
        violation_count += not figures.is_within_bounds()
        values = {name: round(value, 2) for name, value in asdict(figures).items()}
        print(json.dumps(asdict(case) | values), flush=True)
    print(f"violations={violation_count}", file=sys.stderr)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
