#!/usr/bin/python3
"""Forks a parent that holds an index, verifies the clones' memory, and prints figures as JSON.

bench/README.md defines each figure. Flags and JSON fields keep their meaning across releases.
"""

import argparse
import contextlib
import json
import os
import platform
import sys
from collections.abc import Sequence
from pathlib import Path

from baselines import BASELINE_NAMES, Transfer, measure_link_mbit, run_baseline
from benchmark_pool import (
    BenchmarkError,
    BenchmarkPool,
    JsonObject,
    attach_pool,
    create_local_pool,
    round_floats,
)
from fork_figures import summarize_values
from fork_runner import report_progress, run_forks

WORKLOAD_NAMES = (
    "random same-order sequential touch half sparse leader fault-probe none align".split()
)
DEFAULT_LINK_MBIT = 1000


def add_workload_flags(parser: argparse.ArgumentParser) -> None:
    add_flag = parser.add_argument_group("workload").add_argument
    add_flag("--workload", choices=WORKLOAD_NAMES, default="random", help="what each clone does")
    add_flag("--clones", type=int, default=16, help="clones per fork")
    add_flag("--index-mib", type=int, default=256, help="size of the synthetic index")
    add_flag("--compressible", action="store_true", help="half of the index's bytes are zero")
    add_flag("--seed", type=int, nargs="+", default=[1], help="one parent per seed, in sequence")
    add_flag("--other-mib", type=int, default=0, help="parent memory that no clone touches")
    add_flag("--scratch-mib", type=int, default=0, help="parent memory that clones overwrite")
    add_flag("--no-hints", action="store_true", help="do not mark the scratch memory")
    add_flag("--reference", default="", help="align: FASTA file or minimap2 index")
    add_flag("--slice-reads", type=int, default=200_000, help="align: reads per clone")
    add_flag("--threads", type=int, default=1, help="align: threads per clone")
    add_flag("--linger-seconds", type=float, default=0, help="time alive after the slice")
    add_flag("--forks", type=int, default=1, help="consecutive forks of each parent")
    add_flag("--cold-hosts", type=int, default=0, help="clones that only the last fork has")
    add_flag("--rewrite-percent", type=float, default=0, help="pages rewritten between forks")
    add_flag("--concurrent-forks", type=int, default=1, help="parents that fork at once")
    add_flag("--fork-timeout-ms", type=int, default=30_000, help="timeout of ff_fork")


def add_pool_flags(parser: argparse.ArgumentParser) -> None:
    add_flag = parser.add_argument_group("pool (default: a new local pool)").add_argument
    add_flag("--existing-pool", action="store_true", help="FLOCKFORK_POOL, or this machine's pool")
    add_flag("--link-mbit", type=int, help="link cap; 0, the default of an existing pool, measures")
    add_flag("--transport", choices=("multicast", "relay"), default="multicast", help="fan-out")
    add_flag("--mtu", type=int, default=9000, help="MTU of the links")
    add_flag("--loss-percent", type=float, default=0, help="packet loss at each receiver")
    add_flag("--spare-hosts", type=int, default=0, help="hosts beyond the parent's and the clones'")
    add_flag("--slow-link-mbit", type=int, default=0, help="link cap of host1")
    add_flag("--set", action="append", default=[], metavar="KEY=VALUE", help="daemon setting")
    add_flag(
        "--fault",
        action="append",
        default=[],
        metavar="SECONDS:HOST:ACTION",
        help="`flockfork local fault`, this long after the call",
    )


def parse_arguments(arguments: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_workload_flags(parser)
    add_pool_flags(parser)
    add_flag = parser.add_argument
    build_directory = Path(__file__).resolve().parent.parent / "build"
    add_flag("--build-directory", type=Path, default=build_directory, help="CMake build tree")
    add_flag("--baseline", action="append", default=[], choices=BASELINE_NAMES, help="also time it")
    add_flag("--timeline", action="store_true", help="sample the delivered bytes in each clone")
    add_flag("--details", action="store_true", help="print every fork and every clone")
    add_flag("--summary", action="store_true", help="print a table instead of JSON")
    add_flag("--quiet", action="store_true", help="print no progress")
    options = parser.parse_args(arguments)
    if (options.workload == "align") != bool(options.reference):
        parser.error("--workload align and --reference require each other")
    if options.link_mbit is None:
        options.link_mbit = 0 if options.existing_pool else DEFAULT_LINK_MBIT
    return options


def open_pool(options: argparse.Namespace) -> contextlib.AbstractContextManager[BenchmarkPool]:
    binary_directory = options.build_directory.resolve() / "bin"
    if options.existing_pool:
        return contextlib.nullcontext(attach_pool(binary_directory))
    host_count = 1 + options.clones + options.spare_hosts
    report_progress(options, f"starting a local pool of {host_count} hosts")
    flags = [f"--hosts={host_count}", f"--transport={options.transport}", f"--mtu={options.mtu}"]
    flags += [f"--link-mbit={options.link_mbit}"] if options.link_mbit else []
    flags += [f"--loss-percent={options.loss_percent}"] if options.loss_percent else []
    flags += [f"--set={setting}" for setting in options.set]
    return create_local_pool(binary_directory, flags)


def run_benchmark(options: argparse.Namespace) -> JsonObject:
    """Returns the figures of the first fork, with those of all forks under "forks"."""
    with open_pool(options) as pool:
        if options.slow_link_mbit:
            pool.run_command("local", "link", "host1", "--link-mbit", options.slow_link_mbit)
        forks = [fork for seed in options.seed for fork in run_forks(pool, options, seed)]
        index_bytes = forks[0]["index_bytes"]
        host_names = {clone["host"] for fork in forks for clone in fork["clones"]}
        link_mbit = options.link_mbit or measure_link_mbit(pool, host_names, index_bytes)
        transfer = Transfer(options.clones, index_bytes, link_mbit, options.mtu)
        baselines = {name: run_baseline(pool, name, transfer) for name in options.baseline}

    wire_seconds = index_bytes * 8e-6 / link_mbit
    for fork in forks:
        overhead = fork["fork_overhead_seconds"]
        fork["overhead_in_wire_times"] = None if overhead is None else overhead / wire_seconds
        fork["received_fraction_percentiles"] = summarize_values(
            [clone["received_bytes"] / fork["index_bytes"] for clone in fork["clones"]]
        )
    return {
        **{name: value for name, value in forks[0].items() if name != "clones"},
        "wire_time_seconds": wire_seconds,
        "link_mbit": link_mbit,
        "full_copies_bytes": options.clones * index_bytes,
        "is_verified": True,  # A wrong byte ends the parent, and with it the benchmark.
        "start_latency_percentiles_ms": summarize_values([f["start_latency_ms"] for f in forks]),
        "baselines": baselines,
        "machine": {"kernel": platform.release(), "cores": os.cpu_count(), "load": os.getloadavg()},
        "options": vars(options),
        "forks": forks,
    }


def format_summary(result: JsonObject) -> str:
    overhead = "not defined for this workload"
    if result["fork_overhead_seconds"] is not None:
        overhead = "{fork_overhead_seconds:.2f} s = {overhead_in_wire_times:.2f} W".format(**result)
    clone_count = result["options"]["clones"]
    rows = {
        "Clones": f"{clone_count}, of a {result['parent_bytes'] / 1e6:,.0f} MB parent",
        "Pause": f"{result['pause_ms']:.1f} ms",
        "Start latency": f"{result['start_latency_ms']:.0f} ms",
        "Fork overhead": overhead,
        "Wire time W": f"{result['wire_time_seconds']:.2f} s at {result['link_mbit']:,.0f} Mbit/s",
        "Bytes sent": f"{result['bytes_sent'] / 1e6:,.0f} MB, against "
        f"{result['full_copies_bytes'] / 1e6:,.0f} MB for {clone_count} full copies",
        "Verified": "the memory that each clone read equals the parent's",
    }
    return "\n".join(f"{name:15}{text}" for name, text in rows.items())


def main() -> None:
    options = parse_arguments()
    try:
        result = run_benchmark(options)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"benchmark: {error}")
    if not options.details:
        del result["forks"]
    if options.summary:
        print(format_summary(result))
    else:
        print(json.dumps(round_floats(result), indent=2, default=str))


if __name__ == "__main__":
    main()
