"""Finds what forks leave behind on a host, from /proc and the file system."""

import contextlib
import os
import re
import time
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

from promises.client import Client
from promises.history import Event, History, get_node_name, parse_end_time, parse_time

CLEANUP_SECONDS = 60.0
POLL_SECONDS = 0.5
IDLE_RESOURCES = Counter({"process flockforkd": 1})
STDERR_FILENO = 2
ALL_HOSTS_GROUP = "010000E0"  # 224.0.0.1, which every interface joins.


def _read_status(pid: int) -> dict[str, str]:
    # The name of a process can hold any bytes, such as a truncated UTF-8 sequence.
    lines = os.fsdecode(Path(f"/proc/{pid}/status").read_bytes()).split("\n")
    return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}


def list_snapshots(daemon_pid: int) -> Iterator[int]:
    """Yields the PIDs of the snapshot processes on the daemon's host."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            is_snapshot = _read_status(int(process.name))["Name"] == "ff-snapshot"
            if is_snapshot and (process / "ns/net").samefile(f"/proc/{daemon_pid}/ns/net"):
                yield int(process.name)


def count_resources(daemon_pid: int) -> Counter[str]:
    """Counts the Flockfork processes, descriptors and multicast groups of the daemon's host."""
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
    # A row without a path is one end of a socket pair, which can hold references to pages.
    socket_rows = map(str.split, (daemon / "net/unix").read_text().splitlines())
    unnamed_sockets = {f"socket:[{row[6]}]" for row in socket_rows if len(row) == 7}
    for descriptor in (daemon / "fd").iterdir():
        with contextlib.suppress(OSError):
            target = os.readlink(descriptor)
            if "userfaultfd" in target or target.endswith(("/mem", "/dev/fuse")):
                resources[f"descriptor {Path(target).name}"] += 1
            if target in unnamed_sockets and int(descriptor.name) > STDERR_FILENO:
                resources["descriptor of a socket pair"] += 1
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


def find_fork_files(data_directory: Path, fork_ids: Collection[str]) -> list[str]:
    """Returns the files and empty directories whose path contains one of `fork_ids`."""
    paths = []
    for parent, subdirectories, files in os.walk(data_directory):
        paths += [os.path.join(parent, name) for name in files]
        if not subdirectories and not files:
            paths.append(parent)
    return [path for path in paths if any(fork_id in path for fork_id in fork_ids)]


def is_undecided_replica(path: str, reports: Mapping[str, Event], history: History) -> bool:
    """Whether `path` is a quarantined replica that etcd can neither confirm nor rule out."""
    if not (match := re.search(r"/quarantine/([^/]+)/result-(\d+)-[0-9a-f]+$", path)):
        return False
    report = reports[match[1]]
    member = report["members"][int(match[2]) - 1]
    # Only the host of the last attempt records these counters, in its report of the exit.
    has_exit_report = member["paging"]["received_bytes"] + member["paging"]["reused_bytes"] > 0
    times = (parse_time(report["created_at"]), parse_end_time(report["finished_at"]))
    hosts = [get_node_name(attempt["host"]) for attempt in (member, *member["earlier_attempts"])]
    has_fault = bool(history.faults.list_faults(*times, hosts))
    return member["result"] is None and not has_exit_report and has_fault


def list_replicas(report: Event) -> Iterator[tuple[str, str]]:
    """Yields the host and relative path of each replica in a report of `flockfork inspect`."""
    for member in report["members"]:
        result = member["result"]
        for host in result["replica_hosts"] if result else []:
            yield host, f"forks/{report['fork_id']}/result-{member['clone_id']}-{result['digest']}"
