#!/usr/bin/env python3
"""Offers forks to a running pool with Poisson arrivals, and prints their statistics as JSON.

Arrivals do not wait for earlier forks. Every clone verifies every page of its image. Parents run on
random hosts of the local pool in FLOCKFORK_POOL, or else beside this machine's daemons. To load a
pool from several machines, give all the same --seed and each its own --shard and --records file,
and pass those files to --summarize. Exits with status 1 if any fork failed.
"""

import argparse
import contextlib
import json
import math
import random
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmark_pool import BenchmarkPool, JsonObject, attach_pool
from load_faults import inject_faults

INDEX_POPULARITY_EXPONENT = 1.0
SIZE_TAIL_EXPONENT = 1.5
MAX_SIZE_FACTOR = 8
MAX_CLONE_COUNT = 256
TIMING_NAMES = ("parent_return_ms", "start_latency_ms", "fork_overhead_ms")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--forks", type=int, default=100, help="number of forks (default: %(default)s)")
    add("--forks-per-hour", type=float, default=3000, help="0 runs one fork at a time")
    add("--clones", type=int, default=64, help="clones per fork (default: %(default)s)")
    add("--image-mib", type=int, default=32, help="image size (default: %(default)s)")
    add("--duration-seconds", type=float, default=1, help="a clone's lifetime after its scan")
    add("--skewed", action="store_true", help="draw clone count, size and duration per fork")
    add("--indexes", type=int, help="distinct images, with Zipf popularity (default: all differ)")
    add("--faults", action="store_true", help="fail hosts and the etcd leader of a local pool")
    add("--seed", type=int, help="default: random, so that no image is in a cache")
    add("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"),
        help="run only every COUNT-th fork, beginning with INDEX")
    add("--records", type=Path, help="write one JSON line per fork to this file")
    add("--summarize", type=Path, nargs="+", help="only print the statistics of these records")
    add("--parents", nargs="+", help="hosts of a local pool, or guest sockets on this machine")
    add("--binary-directory", type=Path, default=Path(__file__).parent.parent / "build" / "bin")
    return parser.parse_args()


def draw_jobs(arguments: argparse.Namespace, host_count: int) -> Iterator[JsonObject]:
    """With --skewed, the clone count and duration are log-normal around their options, and the
    size is Pareto-distributed from its option up to MAX_SIZE_FACTOR times that."""
    generator = random.Random(arguments.seed)
    index_seeds = [generator.getrandbits(48) for _ in range(arguments.indexes or 0)]
    weights = [rank**-INDEX_POPULARITY_EXPONENT for rank in range(1, len(index_seeds) + 1)]
    arrival_seconds = 0.0
    for _ in range(arguments.forks):
        if arguments.forks_per_hour > 0:
            arrival_seconds += generator.expovariate(arguments.forks_per_hour / 3600)
        seed = generator.choices(index_seeds, weights)[0] if weights else generator.getrandbits(48)
        clone_count, size_factor, duration_factor = arguments.clones, 1.0, 1.0
        if arguments.skewed:
            clone_count = math.ceil(clone_count * generator.lognormvariate(0, 1))
            clone_count = min(clone_count, MAX_CLONE_COUNT, host_count // 2)
            duration_factor = generator.lognormvariate(0, 1)
            size_factor = random.Random(seed).paretovariate(SIZE_TAIL_EXPONENT)  # Fixed per image.
        yield {
            "arrival_seconds": arrival_seconds,
            "seed": seed,
            "clone_count": clone_count,
            "image_mib": int(arguments.image_mib * min(size_factor, MAX_SIZE_FACTOR)),
            "duration_seconds": arguments.duration_seconds * duration_factor,
        }


def run_job(pool: BenchmarkPool, job: JsonObject, parent: str) -> JsonObject:
    """`parent` is a host of a local pool, the guest socket of a daemon, or empty."""
    options = json.dumps(job | {"clock_address": pool.clock_address})
    host_flags = ["--host", parent] if pool.is_local() else []
    if parent and not pool.is_local():
        pool = BenchmarkPool(pool.binary_directory, pool.environment | {"FLOCKFORK_SOCKET": parent})
    guest_command = ["--", pool.binary_directory / "load_guest", options]
    begin_time = time.time()
    process = pool.start_command("run", *host_flags, *guest_command, stderr=subprocess.PIPE)
    output, errors = process.communicate()
    failure = {"error": errors.strip() or f"exit status {process.returncode}"}
    outcome: JsonObject = json.loads(output) if process.returncode == 0 else failure
    return job | outcome | {"parent": parent, "begin_time": begin_time, "end_time": time.time()}


def run_load(arguments: argparse.Namespace) -> list[JsonObject]:
    pool = attach_pool(arguments.binary_directory.resolve())
    hosts = sorted(pool.get_ready_addresses())
    # A parent on a failed host reports nothing, so with faults a tenth of the hosts runs them.
    local_parents = hosts[::10] if arguments.faults else hosts
    parents = arguments.parents or (local_parents if pool.is_local() else [""])
    generator = random.Random(arguments.seed)
    with contextlib.ExitStack() as stack:
        if arguments.faults:
            victims = sorted(set(hosts) - set(parents))
            load_seconds = arguments.forks * 3600 / max(arguments.forks_per_hour, 1)
            stack.enter_context(inject_faults(pool, victims, load_seconds))
        executor = stack.enter_context(
            ThreadPoolExecutor(arguments.forks if arguments.forks_per_hour > 0 else 1)
        )
        start_time = time.monotonic()
        futures = []
        shard_index, shard_count = arguments.shard
        for job in list(draw_jobs(arguments, len(hosts)))[shard_index::shard_count]:
            time.sleep(max(0, start_time + job["arrival_seconds"] - time.monotonic()))
            futures.append(executor.submit(run_job, pool, job, generator.choice(parents)))
    return [future.result() for future in futures]


def compute_percentiles(values: Sequence[float]) -> dict[str, float]:
    """Uses the nearest rank, so that p99 of fewer than 100 values is their maximum."""
    ordered = sorted(values)
    shares = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0} if ordered else {}
    return {
        name: round(ordered[math.ceil(share * len(ordered)) - 1], 1)
        for name, share in shares.items()
    }


def summarize_records(records: Sequence[JsonObject]) -> JsonObject:
    successes = [record for record in records if "error" not in record]
    begin_times = [record["begin_time"] for record in records]
    arrival_hours = (max(begin_times) - min(begin_times)) / 3600
    concurrency = [
        sum(record["begin_time"] <= begin_time < record["end_time"] for record in records)
        for begin_time in begin_times
    ]
    errors = Counter(record["error"] for record in records if "error" in record)
    return {
        "fork_count": len(records),
        "failed_fork_count": len(records) - len(successes),
        "forks_per_hour": round((len(records) - 1) / arrival_hours) if arrival_hours else None,
        "forks_at_once": compute_percentiles(concurrency),
        **{name: compute_percentiles([row[name] for row in successes]) for name in TIMING_NAMES},
        "restarted_clone_count": sum(record["restarted_clone_count"] for record in successes),
        "most_common_errors": dict(errors.most_common(5)),
    }


def main() -> int:
    arguments = parse_arguments()
    if arguments.summarize:
        lines = [line for path in arguments.summarize for line in path.read_text().splitlines()]
        records = [json.loads(line) for line in lines]
    else:
        records = run_load(arguments)
    if arguments.records:
        arguments.records.write_text("".join(json.dumps(record) + "\n" for record in records))
    summary = summarize_records(records)
    print(json.dumps(summary, indent=2))
    return 1 if summary["failed_fork_count"] else 0


if __name__ == "__main__":
    sys.exit(main())
