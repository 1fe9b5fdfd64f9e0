#!/usr/bin/python3
"""Times the file view on local pools, and prints one JSON line for each run. See README.md."""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import sysconfig
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject, create_local_pool
from benchmark_pool import round_floats

BINARY_DIRECTORY = Path(__file__).resolve().parent.parent / "build/bin"
FILE_BYTES = 256 << 20
PACKAGE_NAMES = "dateutil numpy pandas pytz six.py"

IMPORT_SCRIPT = """
import flockfork, sys, time
def time_import(_):
    start_time = time.perf_counter()
    import pandas
    assert pandas.__file__.startswith(sys.prefix) and repr(pandas.Series([7])).split()[1] == "7"
    return time.perf_counter() - start_time
print(flockfork.map(time_import, [0], clone_count=1, timeout=60)[0])
"""
READ_SCRIPT = """
import flockfork, hashlib, sys
def compute_digest(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").digest()
expected = compute_digest(sys.argv[1])
with flockfork.fork(int(sys.argv[2]), timeout=60) as cluster:
    compute_digest("/etc/passwd")  # Fetches the pages of this code.
    cluster.wait_barrier()
    if cluster.member_id == 0:
        print(flush=True)
        input()
    cluster.wait_barrier()
    assert cluster.member_id == 0 or compute_digest(sys.argv[1]) == expected
"""
# Passes the packets that a host receives through wirefilter.
DELAY_SCRIPT = """
for name in before after; do
  ip tuntap add $name mode tap
  ip link set $name address $(ip -brief link show eth0 | awk '{print $3}') txqueuelen 10000 up
  sleep infinity | vde_switch --hub --sock "$0/$name" --tap $name >/dev/null &
done
sleep 1
sleep infinity | wirefilter -v "$0/before:$0/after" -d 1 >/dev/null &
sleep 1
nft 'add table netdev delay; add chain netdev delay input { type filter hook ingress device eth0
  priority 0; }; add rule netdev delay input fwd to before'
ping -q -c 50 -i 0.01 10.70.1.1 | awk -F/ '/^rtt/ { print $5 }'
wait
""".replace("eth0\n", "eth0")


@contextlib.contextmanager
def create_view_pool(host_count: int, *flags: str) -> Iterator[tuple[BenchmarkPool, Path]]:
    """Yields a pool and a shared directory, in which each host has a `local` of its own."""
    with tempfile.TemporaryDirectory(prefix="flockfork-view-", dir="/var/tmp") as name:
        up_flags = [f"--hosts={host_count}", f"--host-directory={name}/local", *flags]
        with create_local_pool(BINARY_DIRECTORY, up_flags) as pool:
            python_path = BINARY_DIRECTORY.parent / "lib/python3/dist-packages"
            pool.environment["PYTHONPATH"] = str(python_path)
            yield pool, Path(name)


def create_environment(prefix: Path) -> None:
    library = Path(sysconfig.get_path("stdlib"))
    script = f"""mkdir -p {prefix}/bin {prefix}/lib; cp {sys.executable} {prefix}/bin/python3
        cp -a {library} {prefix}/lib; cd /usr/lib/python3/dist-packages
        cp -aL {PACKAGE_NAMES} {prefix}/lib/{library.name}
        {prefix}/bin/python3 -E -c 'import pandas'"""
    subprocess.run(["sh", "-ec", script], check=True)


def measure_import(has_delay: bool) -> JsonObject:
    with create_view_pool(2, "--transport=relay", "--mtu=1500") as (pool, directory):
        create_environment(directory / "shared")
        pool.run_command("local", "exec", "host0", "--", "cp", "-aT", directory / "shared",
                         directory / "local")
        figures: JsonObject = {}
        if has_delay:
            delay = pool.start_command("local", "exec", "host1", "--", "sh", "-ec", DELAY_SCRIPT,
                                       directory)
            assert delay.stdout is not None
            figures["round_trip_ms"] = float(delay.stdout.readline())

        def time_import(name: str) -> float:
            command = [directory / name / "bin/python3", "-S", "-c", IMPORT_SCRIPT]
            return float(pool.run_command("run", "--", *command))

        time_import("shared")
        figures["cold_seconds"] = time_import("local")
        pairs = [(time_import("shared"), time_import("local")) for _ in range(5)]
        figures["local_seconds"], figures["warm_seconds"] = map(statistics.median, zip(*pairs))
        for name in ("cold", "warm"):
            figures[f"{name}_ratio"] = figures[f"{name}_seconds"] / figures["local_seconds"]
        return figures


def measure_fan_out(clone_count: int) -> JsonObject:
    figures: JsonObject = {"clone_count": clone_count}
    with create_view_pool(clone_count + 1) as (pool, directory):
        path = directory / "local/data"
        script = f"head -c {FILE_BYTES} /dev/urandom >{path}"
        pool.run_command("local", "exec", "host0", "--", "sh", "-c", script)
        for name in ("first", "second"):
            command = [sys.executable, "-c", READ_SCRIPT, path, clone_count]
            parent = pool.start_command("run", "--", *command)
            assert parent.stdout is not None
            parent.stdout.readline()
            start_bytes = pool.read_json("local", "traffic")[0]["sent_bytes"]
            start_time = time.monotonic()
            parent.communicate("\n")
            if parent.returncode != 0:
                raise BenchmarkError("a clone has not read the file's bytes")
            figures[f"{name}_seconds"] = time.monotonic() - start_time
            sent_bytes = pool.read_json("local", "traffic")[0]["sent_bytes"] - start_bytes
            figures[f"{name}_copy_count"] = sent_bytes / FILE_BYTES
    return figures


def measure_start() -> JsonObject:
    figures: JsonObject = {}
    for name, value in (("shared", "false"), ("served", "true")):
        flags = ["--hosts=2", f"--set=files.serve_all_mounts={value}"]
        with create_local_pool(BINARY_DIRECTORY, flags) as pool:
            output = pool.run_command("run", "--", BINARY_DIRECTORY / "process_start_guest")
            figures[name] = json.loads(output)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = ["import", "delayed-import", "fan-out", "start"]
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--clones", type=int, default=64, help="for fan-out")
    arguments = parser.parse_args()
    for case in arguments.cases:
        if case == "fan-out":
            figures = measure_fan_out(arguments.clones)
        else:
            figures = measure_start() if case == "start" else measure_import(case != "import")
        print(json.dumps(round_floats({"case": case, **figures})), flush=True)


if __name__ == "__main__":
    main()
