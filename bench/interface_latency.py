#!/usr/bin/python3
"""Prints the start latency of the C API, the Python package and `flockfork map` as JSON.

Every fork has a new parent process, and the interfaces take turns on one new local pool.
"""

import argparse
import itertools
import json
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from benchmark_pool import BenchmarkPool, create_local_pool

BENCH_DIRECTORY = Path(__file__).resolve().parent


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_flag = parser.add_argument
    add_flag("--clones", type=int, default=16, help="clones per fork")
    add_flag("--size-mib", type=int, nargs="+", default=[10, 3815], help="the parent's data")
    add_flag("--forks", type=int, default=9, help="for each interface and size")
    add_flag("--set", action="append", default=[], metavar="KEY=VALUE", help="daemon setting")
    add_flag("--containers", action="store_true", help="also in each kind of container")
    build_directory = BENCH_DIRECTORY.parent / "build"
    add_flag("--build-directory", type=Path, default=build_directory, help="CMake build tree")
    return parser.parse_args()


def list_container_prefixes(pool: BenchmarkPool, image: Path) -> dict[str, list[object]]:
    """Returns command prefixes by name. Creates an image in the empty directory `image`."""
    for name in ("usr", "dev", "etc", "proc", "sys", "tmp"):
        (image / name).mkdir()
    bubblewrap: list[object] = [*"bwrap --unshare-all --proc /proc --dev /dev --tmpfs /tmp".split()]
    for name in ("bin", "lib", "lib64"):
        (image / name).symlink_to(f"usr/{name}")
        bubblewrap += ["--symlink", f"usr/{name}", f"/{name}"]
    pool_directory = pool.environment["FLOCKFORK_POOL"]
    paths = ["/usr", "/etc", str(BENCH_DIRECTORY), str(pool.binary_directory.parent)]
    for path in (*paths, pool_directory):
        bubblewrap += ["--ro-bind", path, path]
    script = 'cd "$0"; mount -nt tmpfs tmpfs /tmp; mount -ncB --mkdir . "$0"; exec "$@"'
    return {
        ", private /tmp": ["unshare", "--mount", "sh", "-ec", script, pool_directory],
        ", bubblewrap": bubblewrap,
        ", Apptainer": ["apptainer", "--silent", "exec", "--userns", "-B", ",".join(paths), image],
    }


def get_report_path(pool: BenchmarkPool) -> Path:
    return Path(pool.environment["FLOCKFORK_POOL"]) / "latency-report.json"


def list_commands(
    pool: BenchmarkPool, size_mib: int, clone_count: int, reads_path: str, prefix: list[object]
) -> dict[str, list[object]]:
    guest = [*prefix, pool.binary_directory / "latency_guest", size_mib]
    python_guest = [sys.executable, BENCH_DIRECTORY / "guests" / "latency_guest.py", size_mib]
    map_flags = [f"--clones={clone_count}", f"--input={reads_path}", "--output=-"]
    map_flags += [f"--report={get_report_path(pool)}", "--allow-split-dependence"]
    return {
        "c": ["run", "--", *guest, "fork", clone_count],
        "python": ["run", "--", *prefix, *python_guest, clone_count],
        "map": ["map", *map_flags, "--", *guest, "open", "{}"],
    }


def measure_latency_ms(pool: BenchmarkPool, command: list[object], clone_count: int) -> float:
    output = pool.run_command(*command)
    if command[0] != "map":
        return max(map(float, output.split()))
    # The program sees only task processes, which start later than their clones.
    report = json.loads(get_report_path(pool).read_text())
    if report["clone_count"] != clone_count:
        sys.exit(f"map started {report['clone_count']} clones instead of {clone_count}")
    return 1000 * float(report["elapsed_seconds"]["queued"] + report["start_latency_seconds"])


def measure_latencies(
    pool: BenchmarkPool,
    options: argparse.Namespace,
    reads_path: str,
    prefixes: dict[str, list[object]],
) -> dict[str, list[float]]:
    """Returns the slowest member's milliseconds in each fork, by interface and size."""
    pool.environment["PYTHONPATH"] = str(pool.binary_directory.parent / "lib/python3/dist-packages")
    latencies_ms = defaultdict(list)
    for _ in range(options.forks):
        for size_mib, (suffix, prefix) in itertools.product(options.size_mib, prefixes.items()):
            commands = list_commands(pool, size_mib, options.clones, reads_path, prefix)
            for name, command in commands.items():
                slowest_ms = measure_latency_ms(pool, command, options.clones)
                latencies_ms[f"{name} {size_mib} MiB{suffix}"].append(round(slowest_ms, 1))
    return latencies_ms


def main() -> None:
    options = parse_arguments()
    flags = [f"--hosts={options.clones + 1}", "--link-mbit=1000"]
    flags += [f"--set={setting}" for setting in options.set]
    with (
        tempfile.NamedTemporaryFile("w", suffix=".fq") as reads,
        tempfile.TemporaryDirectory() as image_directory,
        create_local_pool(options.build_directory.resolve() / "bin", flags) as pool,
    ):
        print("@read\nACGT\n+\nIIII\n" * 100 * options.clones, end="", file=reads, flush=True)
        prefixes: dict[str, list[object]] = {"": []}
        if options.containers:
            prefixes |= list_container_prefixes(pool, Path(image_directory))
        latencies_ms = measure_latencies(pool, options, reads.name, prefixes)
    for name, values in latencies_ms.items():
        print(json.dumps({"case": name, "median_ms": statistics.median(values), "forks": values}))


if __name__ == "__main__":
    main()
