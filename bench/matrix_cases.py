"""The benchmark matrix: each case's flags for fork_benchmark.py, and its metrics with targets."""

import itertools
import operator
import random
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from baselines import BASELINE_NAMES
from benchmark_pool import JsonObject
from fork_figures import get_percentile

SCRATCH_MIB = 1024
SLOW_LINK_DIVISOR = 10
# The cases that send a copy to each clone use this fraction of the index.
FULL_COPY_DIVISOR = 8
DELIVERY_PERCENTS = (1, 5, 10, 25, 50, 75, 90, 99, 100)


@dataclass(frozen=True)
class Metric:
    name: str
    compute: Callable[[JsonObject], Any]  # Returns a number.
    maximum: float | None = None
    minimum: float | None = None
    # If set, `compute` returns an overhead in W, and the metric is compare(that overhead, the
    # overhead of the case "random"), with both in seconds.
    compare: Callable[[float, float], float] | None = None


@dataclass(frozen=True)
class Case:
    flags: str
    metrics: Sequence[Metric]


def compute_wire_seconds(index_mib: int, link_mbit: int) -> float:
    return index_mib * 2**20 * 8e-6 / link_mbit


def list_clones(result: JsonObject, fork_index: int = 0) -> list[JsonObject]:
    """Leaves out a standby's host, which copies the whole image, unless it is the only one."""
    fork = result["forks"][fork_index]
    clones = [clone for clone in fork["clones"] if clone["host"] not in fork["memory_servers"]]
    return clones or list(fork["clones"])


def get_overhead(result: JsonObject, is_host1: bool) -> float:
    """Returns the worst overhead in W of the clone on host1, or of all the others."""
    clones = result["forks"][0]["clones"]
    return float(
        max(
            clone["overhead_seconds"] / result["wire_time_seconds"]
            for clone in clones
            if is_host1 == (clone["host"] == "host1" or clone["attempt"] > 1)
        )
    )


def get_received_fractions(result: JsonObject, fork_index: int = 0) -> list[float]:
    image_bytes = result["forks"][fork_index]["image_bytes"]
    return [clone["received_bytes"] / image_bytes for clone in list_clones(result, fork_index)]


def find_delivery_seconds(result: JsonObject, clone: JsonObject, percent: float) -> float:
    """Returns when `clone` had that share of the index, interpolated between its samples."""
    size_bytes = percent / 100 * result["index_bytes"]
    for (start_time, start_bytes), (end_time, end_bytes) in itertools.pairwise(clone["timeline"]):
        if start_bytes < size_bytes <= end_bytes:
            fraction = (size_bytes - start_bytes) / (end_bytes - start_bytes)
            return float(start_time + fraction * (end_time - start_time))
    return float(clone["timeline"][0][0])


def get_tail_fraction(result: JsonObject) -> float:
    """Returns the largest share of its time that a clone spent on the last 10% of its pages."""
    return max(
        1 - find_delivery_seconds(result, clone, 90) / find_delivery_seconds(result, clone, 100)
        for clone in list_clones(result)
    )


def get_installed_gbit(result: JsonObject) -> float:
    """Returns the mean rate from the call until the whole index is in the first clone's memory."""
    seconds = find_delivery_seconds(result, list_clones(result)[0], 100)
    return float(result["index_bytes"] * 8e-9 / seconds)


def get_duplicate_fraction(result: JsonObject) -> float:
    clones = list_clones(result)
    return float(max(c["counters"]["duplicate_bytes"] / c["received_bytes"] for c in clones))


def get_link_shares(result: JsonObject) -> list[float]:
    """Returns each fork's mean rate as a fraction of the link."""
    return [1 / fork["overhead_in_wire_times"] for fork in result["forks"]]


def get_hit_rate(result: JsonObject) -> float:
    counters = [clone["counters"] for fork in result["forks"] for clone in fork["clones"]]
    reused_count = sum(counter["reused_pages"] for counter in counters)
    received_count = sum(counter["received_pages"] for counter in counters)
    return float(reused_count / (reused_count + received_count))


def get_cpu_per_gb(result: JsonObject, counters: JsonObject) -> float:
    return float(counters["daemon_cpu_ms"] / 1000 / (result["index_bytes"] / 1e9))


def select_field(name: str, *path: str | int, **target: float) -> Metric:
    """Returns the metric that is found at `path` in a result."""

    def compute(result: JsonObject) -> Any:
        value: Any = result
        for key in path:
            value = value[key]
        return value

    return Metric(name, compute, target.get("maximum"), target.get("minimum"))


def select_overhead(**target: float) -> Metric:
    return select_field("overhead / W", "overhead_in_wire_times", **target)


def select_copies(**target: float) -> Metric:
    return select_field("copies", "copies", **target)


def select_baseline(name: str) -> Metric:
    return Metric(f"{name} / W", lambda r: r["baselines"][name]["seconds"] / r["wire_time_seconds"])


def select_delivery_time(percent: int) -> Metric:
    def compute(result: JsonObject) -> Any:
        seconds = max(find_delivery_seconds(result, c, percent) for c in list_clones(result))
        return seconds / result["wire_time_seconds"]

    return Metric(f"{percent}% delivered / W", compute)


def define_distribution_cases() -> dict[str, Case]:
    end_game = [
        Metric("time share of the last 10%", get_tail_fraction, maximum=0.15),
        Metric("duplicate share, worst host", get_duplicate_fraction, maximum=0.05),
    ]
    standby = select_field("standby copies", "standby_copies")
    return {
        "random": Case("", [select_overhead(maximum=1.15), select_copies(maximum=1.05), standby]),
        "sequential": Case("--workload sequential", [select_overhead(), select_copies()]),
        "implosion": Case("--workload same-order", [select_copies(maximum=1.05)]),
        "loss-1": Case(
            "--loss-percent 1 --timeline",
            [select_overhead(maximum=1.25), select_copies(maximum=1.15), *end_game],
        ),
        "loss-5": Case("--loss-percent 5 --timeline", [select_overhead(), *end_game]),
        "four-forks": Case(
            "--concurrent-forks 4",
            [
                Metric("smallest link share", lambda r: min(get_link_shares(r)), minimum=0.2),
                Metric("combined link share", lambda r: 4 * min(get_link_shares(r)), minimum=0.85),
            ],
        ),
    }


def define_disturbance_cases(wire_seconds: float, link_mbit: int) -> dict[str, Case]:
    def get_others(result: JsonObject) -> float:
        return get_overhead(result, is_host1=False)

    def get_all(result: JsonObject) -> float:
        return float(result["overhead_in_wire_times"])

    slow_host = Metric(
        "slow host's overhead / its W",
        lambda r: get_overhead(r, is_host1=True) / SLOW_LINK_DIVISOR,
        maximum=1.25,
    )
    fault_time = wire_seconds / 3
    return {
        "slow-receiver": Case(
            f"--slow-link-mbit {link_mbit // SLOW_LINK_DIVISOR}",
            [
                Metric("others' overhead / undisturbed", get_others, 1.1, compare=operator.truediv),
                select_copies(maximum=1.15),
                slow_host,
            ],
        ),
        "stopped-receiver": Case(
            f"--fault {fault_time}:host1:pause --fault {fault_time + 10}:host1:resume",
            [Metric("others' loss, s", get_others, maximum=1, compare=operator.sub)],
        ),
        "multicast-dropped": Case(
            f"--fault {fault_time}:all:drop-multicast",
            [Metric("loss, s", get_all, maximum=1, compare=operator.sub)],
        ),
    }


def define_delivery_cases(wire_seconds: float) -> dict[str, Case]:
    metrics = [select_delivery_time(percent) for percent in DELIVERY_PERCENTS]
    return {
        "delivery": Case("--timeline", metrics),
        "delivery-loss-5": Case("--timeline --loss-percent 5", metrics),
        "delivery-multicast-dropped": Case(
            f"--timeline --fault {wire_seconds / 3}:all:drop-multicast", metrics
        ),
    }


def define_baseline_cases(index_mib: int) -> dict[str, Case]:
    small_index = f"--index-mib {index_mib // FULL_COPY_DIVISOR}"
    return {
        "no-multicast": Case(
            f'--set transport.fan_out="unicast" {small_index}', [select_overhead()]
        ),
        "no-prefetch": Case("--set transport.prefetch=false", [select_overhead()]),
        **{
            name: Case(
                f"--baseline {name} {small_index if name == 'parallel-tcp' else ''}",
                [select_overhead(), select_baseline(name)],
            )
            for name in BASELINE_NAMES
        },
    }


def define_laziness_cases(wire_seconds: float) -> dict[str, Case]:
    def count_missing_pages(result: JsonObject) -> float:
        return float(max(clone["missing_page_count"] for clone in list_clones(result)))

    def get_second_half_fraction(result: JsonObject) -> float:
        received_bytes = max(clone["second_half_resident_bytes"] for clone in list_clones(result))
        return float(2 * received_bytes / result["index_bytes"])

    def get_added_fault_ms(result: JsonObject) -> float:
        return float(result["loaded_fault_ms"]["p99"] - result["idle_fault_ms"]["p50"])

    # Clone 1 would not fault on pages that prefetch or a standby on its host had fetched.
    faults_only = "--set transport.prefetch=false --set standby=false"
    linger = f"--linger-seconds {2 * wire_seconds}"
    scratch = f"--workload none --scratch-mib {SCRATCH_MIB}"
    received_mib = Metric(
        "MiB received, worst host",
        lambda r: max(clone["received_bytes"] for clone in list_clones(r)) / 2**20,
    )
    median_share = Metric(
        "image share, median host", lambda r: statistics.median(get_received_fractions(r)), 0.05
    )
    return {
        "sibling-prefetch": Case(
            f"--workload leader {faults_only}",
            [Metric("missing pages, worst clone", count_missing_pages, maximum=0)],
        ),
        "fault-latency": Case(
            f"--workload fault-probe {faults_only}",
            [
                select_field("idle p50, ms", "idle_fault_ms", "p50"),
                Metric("loaded p99 - idle p50, ms", get_added_fault_ms, maximum=5),
            ],
        ),
        "sparse": Case(f"--workload sparse {linger}", [median_share]),
        "half": Case(
            f"--workload half {linger}",
            [Metric("share of the other half", get_second_half_fraction, maximum=0.05)],
        ),
        "scratch": Case(scratch, [received_mib]),
        "no-hints": Case(f"{scratch} --no-hints", [received_mib]),
    }


def define_reuse_cases() -> dict[str, Case]:
    def get_overheads(result: JsonObject) -> list[float]:
        return [fork["overhead_in_wire_times"] for fork in result["forks"]]

    def describe_second_fork(max_share: float) -> list[Metric]:
        return [
            select_field("second overhead / W", "forks", 1, "overhead_in_wire_times"),
            Metric("worst image share", lambda r: max(get_received_fractions(r, 1)), max_share),
        ]

    zipf_weights = [1 / rank for rank in range(1, 6)]
    zipf_seeds = " ".join(random.Random(1).choices("12345", zipf_weights, k=30))
    both_off = '--set cache.enabled=false --set transport.compression="off"'
    return {
        "compressible": Case("--compressible", [select_overhead(maximum=0.7), select_copies()]),
        "no-compression-no-reuse": Case(both_off, [select_overhead()]),
        "warm": Case("--seed 1 1", describe_second_fork(0.03)),
        "rewritten": Case("--forks 2 --rewrite-percent 1", describe_second_fork(0.05)),
        "zipf": Case(
            f"--seed {zipf_seeds}",
            [
                Metric("hit rate", get_hit_rate),
                Metric("p50 overhead / W", lambda r: get_percentile(get_overheads(r), 50)),
                Metric("p99 overhead / W", lambda r: get_percentile(get_overheads(r), 99)),
            ],
        ),
    }


def define_cases(index_mib: int, link_mbit: int) -> dict[str, Case]:
    wire_seconds = compute_wire_seconds(index_mib, link_mbit)
    latency = "start_latency_percentiles_ms"
    return {
        **define_distribution_cases(),
        **define_disturbance_cases(wire_seconds, link_mbit),
        **define_delivery_cases(wire_seconds),
        **define_baseline_cases(index_mib),
        **define_laziness_cases(wire_seconds),
        **define_reuse_cases(),
        "start-latency": Case(
            "--workload none --forks 100",
            [
                select_field("p50, ms", latency, "p50", maximum=150),
                select_field("p99, ms", latency, "p99", maximum=300),
            ],
        ),
        "pause": Case(
            "--workload none --index-mib 3815",
            [
                select_field("pause, ms", "pause_ms"),
                Metric("pause - fork(2), ms", lambda r: r["pause_ms"] - r["bare_fork_ms"], 3),
            ],
        ),
        "uncapped": Case(
            "--clones 1 --link-mbit 0 --index-mib 3072 --timeline",
            [
                Metric("installed Gbit/s", get_installed_gbit, minimum=10),
                Metric(
                    "Gbit/s with the scan",
                    lambda r: r["index_bytes"] * 8e-9 / r["slowest_finish_seconds"],
                ),
                Metric("server CPU s/GB", lambda r: get_cpu_per_gb(r, r["server_counters"])),
                Metric(
                    "receiver CPU s/GB", lambda r: get_cpu_per_gb(r, list_clones(r)[0]["counters"])
                ),
            ],
        ),
    }


CASE_GROUPS = {
    "all": list(define_cases(index_mib=1, link_mbit=1)),
    # Their figures are times, so they need an idle machine.
    "timed": "random loss-1 loss-5 four-forks fault-latency".split()
    + list(define_disturbance_cases(wire_seconds=1, link_mbit=1)),
    # Their figures are counts of bytes.
    "counted": "implosion sibling-prefetch sparse half scratch no-hints".split(),
    "deliveries": list(define_delivery_cases(wire_seconds=1)),
    "peers": list(BASELINE_NAMES),
}
