"""Finds what forks leave behind on a host, from /proc and the file system."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

from promises.client import Client

CLEANUP_SECONDS = 60.0
POLL_SECONDS = 0.5
IDLE_RESOURCES = Counter({"process flockforkd": 1})
ALL_HOSTS_GROUP = "010000E0"  # 224.0.0.1, which every interface joins.


def _read_status(pid: int) -> dict[str, str]:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}


def count_resources(daemon_pid: int) -> Counter[str]:
    """Counts the Flockfork processes, userfaultfds and multicast groups of the daemon's host."""
    resources: Counter[str] = Counter()
    daemon = Path(f"/proc/{daemon_pid}")
    network_namespace = os.readlink(daemon / "ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            status = _read_status(int(process.name))
            # A zombie has no namespace, and a separate machine also runs unrelated programs.
            if int(status["PPid"]) == daemon_pid or (
                status["Name"].startswith(("flockfork", "ff", "promise"))
                and os.readlink(process / "ns/net") == network_namespace
            ):
                resources[f"process {status['Name']}"] += 1
    for descriptor in (daemon / "fd").iterdir():
        with contextlib.suppress(OSError):
            target = os.readlink(descriptor)
            if "userfaultfd" in target or target.endswith(("/mem", "/dev/fuse")):
                resources[f"descriptor {Path(target).name}"] += 1
    for line in (daemon / "net/igmp").read_text().splitlines():
        if line.startswith("\t") and line.split()[0] != ALL_HOSTS_GROUP:
            resources["multicast group"] += 1
    return resources


def record_leaks(client: Client, daemon_pids: dict[str, int], baseline: Counter[str]) -> None:
    """Records what each host still has beyond `baseline` after CLEANUP_SECONDS."""
    deadline = time.monotonic() + CLEANUP_SECONDS
    for host, pid in daemon_pids.items():
        while (excess := count_resources(pid) - baseline) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        if excess:
            client.record_event("leak", host=host, resources=excess)
    for row in client.read_listing("hosts") or []:
        if row["clone_count"] != 0:
            client.record_event("leak", **row)


def find_fork_files(data_directory: Path, fork_ids: list[str]) -> list[str]:
    """Returns the files and directories that are named after one of `fork_ids`."""
    return [
        os.path.join(parent, name)
        for parent, subdirectories, files in os.walk(data_directory)
        for name in subdirectories + files
        if any(fork_id in name for fork_id in fork_ids)
    ]
