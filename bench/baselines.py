"""Other ways to copy the index to every host, timed on the same pool, and the probe for W."""

import contextlib
import filecmp
import json
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmark_pool import BenchmarkError, BenchmarkPool, JsonObject

BASELINE_NAMES = ("parallel-tcp", "tcp-chain", "udpcast", "uftp")
TRANSFER_PORT = 7450
MAX_PROBE_BYTES = 1 << 30
PEER_TIMEOUT_SECONDS = 300
UDPCAST_SLICE_BYTES = 128 * 9000
DATA_PHASE_PATTERN = re.compile("Starting transfer|Sending file")
UFTP_MAX_BLOCK_BYTES = 8800


@dataclass(frozen=True)
class Transfer:
    clone_count: int
    size_bytes: int
    link_mbit: float
    mtu: int


def run_tcp_transfer(
    pool: BenchmarkPool,
    topology: str,
    clone_count: int,
    size_bytes: int,
    min_clone_count: int = 0,
    uses_fresh_memory: bool = False,
) -> JsonObject:
    """Returns the report of bench/guests/transfer_guest.cc."""
    options = {
        "topology": topology,
        "clones": clone_count,
        "min_clones": min_clone_count,
        "size_bytes": size_bytes,
        "fresh_memory": uses_fresh_memory,
        "port": TRANSFER_PORT,
        "addresses": pool.get_ready_addresses(),
    }
    guest_path = pool.binary_directory / "transfer_guest"
    return dict(json.loads(pool.run_command("run", "--", guest_path, json.dumps(options))))


def measure_link_mbit(pool: BenchmarkPool, host_names: Collection[str], size_bytes: int) -> float:
    """Returns the all-to-all receive rate of the slowest among the parent and `host_names`."""
    # Placement cannot be steered, so the transfer covers every host that accepts a clone.
    clone_count = len(pool.get_ready_addresses()) - 1
    size_bytes = min(size_bytes, MAX_PROBE_BYTES)
    report = run_tcp_transfer(pool, "all-to-all", clone_count, size_bytes, len(host_names))
    members = [clone for clone in report["clones"] if clone["host"] in host_names]
    members.append(report["parent"])
    return float(min(member["received_bytes"] * 8e-6 / member["seconds"] for member in members))


def format_udpcast_commands(transfer: Transfer, path: Path) -> tuple[str, str]:
    """Returns the commands of the sender and of a receiver; {} stands for its directory."""
    # The hosts have no broadcast address, from which udpcast would derive both of its groups.
    common = "--interface eth0 --nokbd --no-progress --mcast-rdv-address 239.255.0.1"
    return (
        f"udp-sender {common} --full-duplex --min-receivers {transfer.clone_count} "
        f"--mcast-data-address 239.255.0.2 --blocksize {transfer.mtu - 44} "
        f"--slice-size {min(UDPCAST_SLICE_BYTES // transfer.mtu, 1024)} --file {path}",
        f"udp-receiver {common} --nosync --rcvbuf 4194304 --file {{}}/{path.name}",
    )


def format_uftp_commands(
    transfer: Transfer, path: Path, addresses: Sequence[str]
) -> tuple[str, str]:
    """Like format_udpcast_commands. uftp is paced at 95% of the link, without encryption."""
    block_bytes = min(transfer.mtu - 200, UFTP_MAX_BLOCK_BYTES)
    return (
        f"uftp -I eth0 -Y none -x 2 -b {block_bytes} -H {','.join(addresses)} "
        f"-R {int(transfer.link_mbit * 950)} -B 4194304 -r 0.1:0.1:2 -s 50 {path}",
        "uftpd -d -q -x 1 -I eth0 -B 4194304 -c 1048576 -K ec:prime256v1 -D {}",
    )


def time_data_phase(sender: subprocess.Popen[str]) -> float:
    """Leaves out the discovery of receivers, which takes these tools up to 2 s."""
    assert sender.stderr is not None
    start_times = [
        time.monotonic() for line in sender.stderr if DATA_PHASE_PATTERN.search(line)
    ]
    if sender.wait() != 0 or not start_times:
        raise BenchmarkError(f"the sender exited with status {sender.returncode}")
    return time.monotonic() - start_times[0]


def time_multicast_tool(pool: BenchmarkPool, name: str, transfer: Transfer) -> float:
    """Returns the seconds that the sender of udpcast or uftp takes, and compares every copy."""
    if not pool.is_local():
        raise BenchmarkError(f"the baseline {name} runs on a local pool only")
    host_names = [f"host{index + 1}" for index in range(transfer.clone_count)]
    with contextlib.ExitStack() as stack:
        # In memory, like Flockfork's pages.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        path = directory / "index"
        with path.open("wb") as file:
            for _ in range(transfer.size_bytes >> 20):
                file.write(random.randbytes(1 << 20))
        if name == "udpcast":
            sender, receiver = format_udpcast_commands(transfer, path)
        else:
            addresses = pool.get_ready_addresses()
            sender, receiver = format_uftp_commands(
                transfer, path, [addresses[host_name] for host_name in host_names]
            )

        def start_on_host(host_name: str, command: str, stderr: int) -> subprocess.Popen[str]:
            arguments = ["local", "exec", host_name, "--", *command.split()]
            process = pool.start_command(*arguments, stdout=subprocess.DEVNULL, stderr=stderr)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        for host_name in host_names:
            (directory / host_name).mkdir()
            start_on_host(host_name, receiver.format(directory / host_name), subprocess.DEVNULL)
        time.sleep(1)  # Neither tool signals that its receivers listen; this is not timed.
        sender = f"timeout {PEER_TIMEOUT_SECONDS} {sender}"
        seconds = time_data_phase(start_on_host("host0", sender, subprocess.PIPE))
        time.sleep(1)  # A receiver acknowledges data before it has written it.
        for copy_path in (directory / host_name / path.name for host_name in host_names):
            if not copy_path.exists() or not filecmp.cmp(path, copy_path, shallow=False):
                raise BenchmarkError(f"{name} left a missing or wrong copy at {copy_path}")
    return seconds


def run_baseline(pool: BenchmarkPool, name: str, transfer: Transfer) -> JsonObject:
    """Returns the time until every host has its copy, and on a local pool the sender's bytes."""

    def read_sent_bytes() -> int:
        rows = pool.read_json("local", "traffic") if pool.is_local() else []
        return sum(row["sent_bytes"] for row in rows if row["host"] == "host0")

    initial_bytes = read_sent_bytes()
    if name in ("udpcast", "uftp"):
        seconds = time_multicast_tool(pool, name, transfer)
    else:
        report = run_tcp_transfer(pool, name, transfer.clone_count, transfer.size_bytes)
        seconds = max(clone["seconds"] for clone in report["clones"])
    return {"seconds": seconds, "bytes_sent": read_sent_bytes() - initial_bytes or None}
