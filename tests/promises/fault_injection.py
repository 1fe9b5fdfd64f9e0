"""Applies a schedule of faults to a local pool, and records each."""

import contextlib
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from local_pool import LocalPool, wait_until

from promises.client import LIVENESS_SECONDS, Client
from promises.fault_log import KILL_SNAPSHOTS_KIND, OLD_DISK_KIND, ORDERLY_RESTART_KIND, STORE_HOSTS
from promises.faults import (
    DEGRADING_LINK_KIND,
    DRAIN_KIND,
    EVALUATOR_HOST,
    FAULT_COMMANDS,
    LEADER_HOST,
    LINK_MBIT,
    LINK_STEPS,
    MAINTENANCE_HOST,
    PARTITION_KIND,
    REBOOT_KIND,
    REPLACEMENT_KIND,
    STALLED_DISK_KIND,
    Fault,
)
from promises.history import REPLACEMENT_SUFFIX, Event, get_node_name
from promises.resources import list_snapshots

# How long before a host's fault its forks are inspected, to see which have a complete standby.
INSPECTION_LEAD_SECONDS = 0.3
MAX_OVERRUN_SECONDS = 5.0  # Of the schedule, by drains that wait for long jobs.
MIN_REPLACEMENT_SECONDS = 2.0  # Lets the new machine get clones and replicas.


def apply_schedule(client: Client, schedule: Sequence[Fault]) -> None:
    """Returns once every fault has been injected, ended and recorded."""
    origin = time.monotonic()
    host_locks: dict[str, threading.Lock] = defaultdict(threading.Lock)

    def sleep_until(offset_seconds: float) -> None:
        time.sleep(max(0, origin + offset_seconds - time.monotonic()))

    def apply_fault(fault: Fault, **fields: object) -> None:
        with host_locks[fault.host]:
            _restart_crashed_daemons(client, [fault.host])
            if fault.kind in OPERATIONS:
                with OPERATIONS[fault.kind](client, fault.host):
                    sleep_until(fault.end_seconds)
                return
            with _record_fault(client, fault.host, fault.kind, peer=fault.peer, **fields):
                with INJECTORS.get(fault.kind, _inject_fault)(client, fault):
                    sleep_until(fault.end_seconds)

    def apply_host_faults(host: str) -> None:
        for fault in (fault for fault in schedule if fault.host == host):
            sleep_until(fault.start_seconds)
            if host == MAINTENANCE_HOST:
                apply_fault(replace(fault, host=fault.peer))
                if time.monotonic() > origin + schedule[-1].start_seconds + MAX_OVERRUN_SECONDS:
                    break
            elif host == LEADER_HOST:
                apply_fault(replace(fault, host=wait_until(lambda: _find_leader(client))))
            elif host != EVALUATOR_HOST:
                apply_fault(fault)
            elif (evaluator := _find_evaluator(client)) and not host_locks[evaluator].locked():
                apply_fault(replace(fault, host=evaluator), is_evaluator=True)

    def inspect_host_forks(host: str) -> None:
        for fault in (fault for fault in schedule if fault.host == host):
            sleep_until(fault.start_seconds - INSPECTION_LEAD_SECONDS)
            if host.startswith("host") and time.monotonic() < origin + fault.start_seconds:
                for row in client.list_unfinished_forks():
                    if get_node_name(row["parent_host"]) == host:
                        client.inspect_fork(row["fork_id"])

    hosts = {fault.host for fault in schedule}
    with ThreadPoolExecutor(2 * len(hosts) or 1) as executor:
        inspections = executor.map(inspect_host_forks, hosts)
        list(executor.map(apply_host_faults, hosts))
        list(inspections)
    _restart_crashed_daemons(client, hosts=None)


@contextlib.contextmanager
def _record_fault(client: Client, host: str, kind: str, **fields: object) -> Iterator[None]:
    fields |= {"host": host, "action": kind, "start_time": time.time()}
    yield
    client.record_event("fault", end_time=time.time(), **fields)


def _get_pool(client: Client) -> LocalPool:
    return LocalPool(Path(client.environment["FLOCKFORK_POOL"]))


def _get_node_status(client: Client, host: str) -> Event:
    rows: list[Event] = _get_pool(client).read_json("local", "status")
    return next(row for row in rows if row["host"] == host)


def _find_leader(client: Client) -> str | None:
    for store in STORE_HOSTS:
        arguments = ("endpoint", "status", "--write-out=json")
        output = _get_pool(client).run_etcdctl(store, *arguments, check=False)
        for row in json.loads(output or "null") or []:
            if row["Status"].get("leader") == row["Status"]["header"]["member_id"]:
                return store
    return None


def _find_evaluator(client: Client) -> str:
    """Returns "" if no fork is queued, or the first etcd member does not answer."""
    pool = _get_pool(client)
    arguments = ("get", "/flockfork/fork-queue/evaluator", "--print-value-only")
    options = ("--consistency=s", "--command-timeout=1s", "--dial-timeout=1s")
    return pool.run_etcdctl(STORE_HOSTS[0], *arguments, *options, check=False).strip()


def _run_local_command(client: Client, host: str, command: str, *arguments: object) -> None:
    result = client.run_command("local", command, host, *arguments, timeout_seconds=120)
    if result.returncode != 0:
        client.record_event("recovery_failure", command=result.args, error=result.stderr)


@contextlib.contextmanager
def _inject_fault(client: Client, fault: Fault) -> Iterator[None]:
    injection, removal = FAULT_COMMANDS[fault.kind]
    _run_local_command(client, fault.host, *injection.split())
    yield
    _run_local_command(client, fault.host, *removal.split())


@contextlib.contextmanager
def _roll_back_disk(client: Client, fault: Fault) -> Iterator[None]:
    data_directory = Path(client.environment["FLOCKFORK_POOL"], fault.host, "data")

    def replace_contents(source: Path, destination: Path) -> None:
        script = 'find "$2" -mindepth 1 -delete && cp --archive "$1/." "$2"'
        _run_local_command(client, fault.host, "fault", "kill")
        _run_local_command(
            client, fault.host, "exec", "--", "sh", "-c", script, "sh", source, destination
        )
        _run_local_command(client, fault.host, "fault", "restart")

    with tempfile.TemporaryDirectory() as backup_directory:
        replace_contents(data_directory, Path(backup_directory))
        yield
        replace_contents(Path(backup_directory), data_directory)


@contextlib.contextmanager
def _restart_daemon(client: Client, fault: Fault) -> Iterator[None]:
    _run_local_command(client, fault.host, "fault", "restart")
    yield


@contextlib.contextmanager
def _degrade_link(client: Client, fault: Fault) -> Iterator[None]:
    def set_link(link_mbit: int, loss_percent: int) -> None:
        options = (f"--link-mbit={link_mbit}", f"--loss-percent={loss_percent}")
        _run_local_command(client, fault.host, "link", *options)

    for step in LINK_STEPS:
        set_link(*step)
        time.sleep((fault.end_seconds - fault.start_seconds) / len(LINK_STEPS))
    yield
    set_link(LINK_MBIT, 0)


@contextlib.contextmanager
def _kill_snapshots(client: Client, fault: Fault) -> Iterator[None]:
    for row in client.read_listing("local", "status") or []:
        for pid in list_snapshots(row["pid"]) if row["host"] == fault.host else ():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    yield


@contextlib.contextmanager
def _partition_hosts(client: Client, fault: Fault) -> Iterator[None]:
    address = _get_node_status(client, fault.peer)["address"]
    _get_pool(client).add_input_rules(fault.host, f"ip saddr {address} drop")
    yield
    _get_pool(client).delete_input_rules(fault.host)


@contextlib.contextmanager
def _stall_disk(client: Client, fault: Fault) -> Iterator[None]:
    """Blocks every fsync and fdatasync of the etcd member. Its other threads keep running."""
    pid = _get_node_status(client, fault.host)["pid"]
    command = ["strace", "--follow-forks", "--quiet=all", "--output=/dev/null", f"--attach={pid}"]
    command += ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=100s"]
    with subprocess.Popen(command) as tracer:
        try:
            yield
            if tracer.poll() is not None:
                raise subprocess.CalledProcessError(tracer.returncode, command)
        finally:
            tracer.terminate()


# The kinds that FAULT_COMMANDS cannot describe.
INJECTORS = {
    OLD_DISK_KIND: _roll_back_disk,
    ORDERLY_RESTART_KIND: _restart_daemon,
    DEGRADING_LINK_KIND: _degrade_link,
    KILL_SNAPSHOTS_KIND: _kill_snapshots,
    PARTITION_KIND: _partition_hosts,
    STALLED_DISK_KIND: _stall_disk,
}


@contextlib.contextmanager
def _drain_host(client: Client, host: str) -> Iterator[None]:
    event = _start_drain(client, host)
    yield
    _cancel_drain(client, event)


def _start_drain(client: Client, host: str) -> Event:
    """A confirmed drain certainly lasts from the event's start_time to its end_time."""
    event: Event = {"host": get_node_name(host), "call_time": time.time()}
    is_confirmed = client.run_command("drain", host, "--no-wait").returncode == 0
    return event | {"is_confirmed": is_confirmed, "start_time": time.time()}


def _complete_drain(client: Client, host: str) -> Event:
    event = _start_drain(client, host)
    client.maintained_hosts.add(event["host"])
    result = client.run_command("drain", host, timeout_seconds=LIVENESS_SECONDS)
    client.maintained_hosts.remove(event["host"])
    if result.returncode == 0:
        return event | {"idle_time": time.time()}
    client.record_event("recovery_failure", command=result.args, error=result.stderr)
    return event


def _cancel_drain(client: Client, event: Event) -> None:
    end_time = time.time()
    # The command fails while etcd has no quorum.
    wait_until(lambda: not client.run_command("drain", event["host"], "--cancel").returncode)
    client.record_event("drain", end_time=end_time, **event)


@contextlib.contextmanager
def _reboot_host(client: Client, host: str) -> Iterator[None]:
    event = _complete_drain(client, host)
    with _record_fault(client, host, "kill"):
        _run_local_command(client, host, "fault", "kill")
        yield
        _run_local_command(client, host, "fault", "restart")
    _cancel_drain(client, event)


def _replace_machine(client: Client, old_name: str, new_name: str) -> None:
    host = get_node_name(old_name)
    event = _complete_drain(client, old_name) | {"end_time": time.time()}
    with _record_fault(client, host, "wipe"):
        _run_local_command(client, host, "fault", "kill")
        wait_until(lambda: not client.run_command("forget", old_name).returncode)
        path = _get_pool(client).directory / host / "flockforkd.toml"
        path.write_text(re.sub("(?m)^host_name .*", f"host_name = '{new_name}'", path.read_text()))
        _run_local_command(client, host, "fault", "wipe")
    client.record_event("drain", **event)


@contextlib.contextmanager
def _replace_host(client: Client, host: str) -> Iterator[None]:
    """A second replacement restores the name, by which later episodes know the host."""
    fork_ids = [row["fork_id"] for row in client.list_unfinished_forks()]
    _replace_machine(client, host, host + REPLACEMENT_SUFFIX)
    start_time = time.time()
    time.sleep(MIN_REPLACEMENT_SECONDS)
    yield
    for fork_id in fork_ids + [row["fork_id"] for row in client.list_unfinished_forks()]:
        client.inspect_fork(fork_id)
    client.record_event("host_absence", host=host, start_time=start_time)
    _replace_machine(client, host + REPLACEMENT_SUFFIX, host)


# These record their own events, because a drain is no fault.
OPERATIONS: dict[str, Callable[[Client, str], contextlib.AbstractContextManager[None]]] = {
    DRAIN_KIND: _drain_host,
    REBOOT_KIND: _reboot_host,
    REPLACEMENT_KIND: _replace_host,
}


def _restart_crashed_daemons(client: Client, hosts: Sequence[str] | None) -> None:
    """A daemon that has ended without a fault is a violation, which a later fault would hide."""
    for row in client.read_listing("local", "status") or []:
        if not row["pid"] and (hosts is None or row["host"] in hosts):
            client.record_event("recovery_failure", host=row["host"], error="the daemon has exited")
            client.run_command("local", "fault", row["host"], "restart")
