#!/usr/bin/python3
"""Forks on a local pool whose links change at random, and checks the liveness bounds.

The schedules and bounds are those of tests/simulator/liveness.h, as far as a local pool can apply
them. Each run prints a JSON line with the `page_simulator` arguments that repeat it. Needs root.
"""

import argparse
import json
import math
import random
import sys
import tempfile
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from local_pool import LocalPool, wait_until

MAX_LOST_SECONDS = 2
MAX_COPIES_PER_CLONE = 2
MIN_LINK_MBIT = 0.1
RANDOM_PAGE_STRIDE = 1_000_003  # A prime above every page count.


@dataclass(frozen=True, order=True)
class LinkChange:
    """`kind` and `value` are those of tests/simulator/link_change.h."""

    seconds: float
    host_index: int  # From 1, because host0 has the parent.
    kind: str
    value: float = 0


@dataclass(frozen=True)
class Schedule:
    transport: str
    clone_count: int
    link_mbit: float
    image_mib: int
    seed: int = 0
    is_sequential: bool = True
    changes: tuple[LinkChange, ...] = ()

    def get_wire_seconds(self) -> float:
        return self.image_mib * 2**20 * 8 / (self.link_mbit * 1e6)

    def format_simulator_arguments(self) -> str:
        changes = [
            f"{change.seconds * 1e3:.0f}:{change.host_index - 1}:{change.kind}:{change.value:.4g}"
            for change in self.changes
        ]
        return (
            f"--multicast {self.transport == 'multicast':d} --clones {self.clone_count} "
            f"--link-mbit {self.link_mbit:g} --image-mib {self.image_mib} "
            f"--workload {'sequential' if self.is_sequential else 'random'} --queue-ms 20 "
            "--min-queue-bytes 262144 --charge-queues --finished-clones-leave "
            f"--link-changes {' '.join(changes)}"
        )


@dataclass(frozen=True)
class Figures:
    finish_seconds: float  # Of the last healthy clone. Infinite if one did not finish.
    copies_per_clone: float  # What all hosts have sent, in images.


def draw_schedule(base: Schedule, seed: int) -> Schedule:
    """Returns `base` with one link change, or with several on at most half of the clones' hosts."""
    generator = random.Random(seed)

    def draw_log_uniform(minimum: float, maximum: float) -> float:
        return math.exp(generator.uniform(math.log(minimum), math.log(maximum)))

    def draw_change(host_index: int, reset_weight: int) -> LinkChange:
        choices = {
            ("rate", draw_log_uniform(MIN_LINK_MBIT, base.link_mbit)): 8,
            ("receive-loss", generator.uniform(0, 99)): 2,
            ("receive-loss", 100): 1,
            ("send-loss", 100): 1,
            ("pause", draw_log_uniform(50, 4000)): 2,
            ("reset", 0): reset_weight,
        }
        [(kind, value)] = generator.choices(list(choices), list(choices.values()))
        return LinkChange(generator.uniform(0, base.get_wire_seconds()), host_index, kind, value)

    hosts = generator.sample(range(1, base.clone_count + 1), base.clone_count // 2)
    if generator.random() < 0.5:
        changes = [draw_change(hosts[0], reset_weight=0)]
    else:
        changes = [
            draw_change(host_index, reset_weight=6)
            for host_index in hosts[: generator.randint(1, len(hosts))]
            for _ in range(generator.randint(2, 5))
        ]
    return replace(
        base, seed=seed, is_sequential=generator.random() < 0.4, changes=tuple(sorted(changes))
    )


def apply_change(pool: LocalPool, change: LinkChange, link_mbit: float) -> None:
    host = f"host{change.host_index}"
    match change.kind, change.value:
        case "rate", _:
            pool.set_link(host, link_mbit=change.value)
        case "receive-loss", 100:
            pool.inject_fault(host, "isolate-inbound")
        case "receive-loss", _:
            pool.set_link(host, loss_percent=change.value)
        case "send-loss", 100:
            pool.inject_fault(host, "isolate-outbound")
        case "pause", _:
            pool.inject_fault(host, "pause")
        # `resume` and `heal` then wait for the host to be ready, which must not delay the schedule.
        case "resume", _:
            pool.start_command("local", "fault", host, "resume", stdin=None, stdout=None)
        case "reset", _:
            pool.set_link(host, link_mbit=link_mbit, loss_percent=0)
            pool.start_command("local", "fault", host, "heal", stdin=None, stdout=None)
        case _:
            raise ValueError(f"a local pool cannot apply change={change}")


def run_schedule(pool: LocalPool, schedule: Schedule, timeout_seconds: float) -> Figures:
    """Restores all links once the healthy clones have finished, or after `timeout_seconds`."""
    changes = sorted(
        [*schedule.changes]
        + [
            LinkChange(change.seconds + change.value / 1e3, change.host_index, "resume")
            for change in schedule.changes
            if change.kind == "pause"
        ]
    )
    degraded_hosts = {f"host{change.host_index}" for change in changes}
    initial_sent_bytes = sum_sent_bytes(pool)
    with tempfile.TemporaryDirectory() as directory:
        page_stride = 1 if schedule.is_sequential else RANDOM_PAGE_STRIDE
        arguments = [schedule.clone_count, schedule.image_mib, schedule.seed, page_stride]
        parent = pool.start_guest("scan_memory", directory, *arguments)
        assert parent.stdout is not None
        fork_id = parent.stdout.readline().strip()
        start_time = time.time()
        assert fork_id, parent.communicate()[1]
        healthy_paths = [
            Path(directory, str(member["clone_id"]))
            for member in pool.read_json("inspect", fork_id)["members"]
            if member["clone_id"] > 0 and member["host"] not in degraded_hosts
        ]
        finish_seconds = math.inf
        while (elapsed_seconds := time.time() - start_time) < timeout_seconds:
            if all(path.exists() for path in healthy_paths):
                finish_seconds = max(path.stat().st_mtime for path in healthy_paths) - start_time
                break
            if changes and changes[0].seconds <= elapsed_seconds:
                apply_change(pool, changes.pop(0), schedule.link_mbit)
            else:
                time.sleep(0.005)
        for host in degraded_hosts:
            pool.set_link(host, link_mbit=schedule.link_mbit, loss_percent=0)
            with pool.start_command("local", "fault", host, "resume"):
                pool.run_command("local", "fault", host, "heal", check=False)
        parent.communicate(timeout=120)
        wrong_counts = [path.read_text() for path in Path(directory).iterdir()]
        # A clone that is ended while it reports leaves an empty file.
        assert set(wrong_counts) <= {"0", ""}, f"wrong_counts={wrong_counts} with {schedule}"
    sent_mib = (sum_sent_bytes(pool) - initial_sent_bytes) / 2**20
    return Figures(finish_seconds, sent_mib / schedule.image_mib / schedule.clone_count)


def sum_sent_bytes(pool: LocalPool) -> int:
    return sum(row["sent_bytes"] for row in pool.get_traffic().values())


def check_seeds(pool: LocalPool, base: Schedule, seeds: range) -> int:
    """Returns the number of `seeds` whose schedules violate a bound."""
    baseline_seconds = run_schedule(pool, base, timeout_seconds=120).finish_seconds
    assert math.isfinite(baseline_seconds), f"the fork without link changes timed out with {base}"
    violation_count = 0
    for seed in seeds:
        wait_until(lambda: all(host["state"] == "ready" for host in pool.read_json("hosts")))
        schedule = draw_schedule(base, seed)
        max_lost_seconds = MAX_LOST_SECONDS * len({item.host_index for item in schedule.changes})
        figures = run_schedule(pool, schedule, 2 * (baseline_seconds + max_lost_seconds))
        lost_seconds = figures.finish_seconds - baseline_seconds
        is_violation = (
            lost_seconds > max_lost_seconds or figures.copies_per_clone > MAX_COPIES_PER_CLONE
        )
        violation_count += is_violation
        values = asdict(figures) | {"lost_seconds": lost_seconds}
        report = {
            "seed": seed,
            "is_violation": is_violation,
            **{name: round(value, 2) for name, value in values.items()},
            "simulator_arguments": schedule.format_simulator_arguments(),
        }
        print(json.dumps(report), flush=True)
    return violation_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transport", choices=["multicast", "relay"], default="multicast")
    parser.add_argument("--clones", type=int, default=4)
    parser.add_argument("--link-mbit", type=float, default=500)
    parser.add_argument("--image-mib", type=int, default=128)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=100, help="the number of consecutive seeds")
    options = parser.parse_args()
    base = Schedule(options.transport, options.clones, options.link_mbit, options.image_mib)
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with tempfile.TemporaryDirectory(prefix="flockfork-") as directory:
        pool = LocalPool(Path(directory))
        try:
            host_count = base.clone_count + 1
            pool.start_pool(host_count, transport=base.transport, link_mbit=base.link_mbit)
            violation_count = check_seeds(pool, base, seeds)
        finally:
            pool.stop_pool()
    print(f"seeds={len(seeds)} violations={violation_count}", file=sys.stderr)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
