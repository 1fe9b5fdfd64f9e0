"""Several forks of one parent: their deltas, the retained snapshot, and warm placement."""

import contextlib
import json
import os
import re
import signal
from pathlib import Path

import pytest
from local_pool import wait_until

MEMORY_MIB = 16
MIN_UNCHANGED_BYTES = (MEMORY_MIB - 1) << 20


def send_command(parent, command):
    parent.stdin.write(command)
    parent.stdin.flush()


def run_fork(pool, parent, command="f"):
    """Returns the hosts of the clones."""
    send_command(parent, command)
    fork_id = parent.stdout.readline().strip()
    assert fork_id, parent.stderr.read()
    wait_until(lambda: not any(host["served_fork_count"] for host in pool.read_json("hosts")))
    report = pool.read_json("inspect", fork_id)
    assert report["state"] == "succeeded", pool.run_command("logs", fork_id).stdout
    return {member["host"] for member in report["members"]}


def read_unchanged_bytes(pool, host):
    return list(map(int, re.findall(r"unchanged_bytes=(\d+)", pool.read_daemon_log(host))))


def list_snapshots(pool):
    namespace = os.readlink(f"/proc/{pool.get_daemon_pid('host0')}/ns/net")
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            name = (process / "comm").read_text(errors="replace")
            if name == "ff-snapshot\n" and os.readlink(process / "ns/net") == namespace:
                pids.append(int(process.name))
    return pids


@pytest.mark.emulated
def test_forks_are_correct_with_a_retained_snapshot_and_after_its_death(create_pool):
    pool = create_pool(2, settings={"standby": False})
    parent = pool.start_guest("repeated_forks", 1, MEMORY_MIB)
    for _ in range(2):
        run_fork(pool, parent)
        run_fork(pool, parent)
        wait_until(lambda: len(list_snapshots(pool)) == 1)
        os.kill(list_snapshots(pool)[0], signal.SIGKILL)
        wait_until(lambda: not list_snapshots(pool))
    has_delta = [size >= MIN_UNCHANGED_BYTES for size in read_unchanged_bytes(pool, "host0")]
    assert has_delta == [False, True, False, True]


def test_retained_snapshot_allows_a_drain_and_ends_at_exit_and_execve(create_pool):
    pool = create_pool(3)
    parents = [pool.start_guest("repeated_forks", 1, MEMORY_MIB) for _ in range(2)]
    for parent in parents:
        run_fork(pool, parent)
    pool.run_command("drain", "host0")
    assert len(list_snapshots(pool)) == 2
    parents[0].kill()
    send_command(parents[1], "x")
    wait_until(lambda: not list_snapshots(pool))
    assert parents[1].poll() is None


@pytest.mark.emulated
def test_clone_forks_repeatedly(create_pool):
    pool = create_pool(2, settings={"standby": False})
    run_fork(pool, pool.start_guest("repeated_forks", 1, MEMORY_MIB), "n")
    assert [size > 0 for size in read_unchanged_bytes(pool, "host1")] == [False, True, True]


def test_host_that_has_missed_generations_gets_all_their_changes(create_pool):
    pool = create_pool(3, settings={"standby": False})
    parent = pool.start_guest("repeated_forks", 1, MEMORY_MIB)
    for drained_host, fork_count in (("host1", 1), ("host2", 3), ("host1", 1)):
        pool.run_command("drain", drained_host)
        for _ in range(fork_count):
            assert drained_host not in run_fork(pool, parent)
        pool.run_command("drain", drained_host, "--cancel")


def list_warm_hosts(pool):
    hosts = pool.read_json("hosts")
    assert all((host["image_count"] > 0) == (host["image_bytes"] > 0) for host in hosts)
    return {host["host"] for host in hosts if host["image_bytes"] >= MIN_UNCHANGED_BYTES}


def test_forks_get_the_warm_hosts_and_rewrite_no_image_listing(create_pool):
    pool = create_pool(5, settings={"standby": False})
    parent = pool.start_guest("repeated_forks", 2, MEMORY_MIB)
    # Without images, placement prefers the hosts of the first fork. They lose theirs.
    first_hosts = run_fork(pool, parent)
    for host in first_hosts:
        pool.run_command("drain", host)
    warm_hosts = run_fork(pool, parent)
    for host in first_hosts:
        pool.inject_fault(host, "reboot")
        pool.run_command("drain", host, "--cancel")
    wait_until(lambda: all(host["state"] == "ready" for host in pool.read_json("hosts")))
    wait_until(lambda: list_warm_hosts(pool) == warm_hosts)

    def read_entries(prefix):
        arguments = ("get", "--prefix", f"/flockfork/{prefix}", "--write-out=json")
        return json.loads(pool.run_etcdctl("store0", *arguments))["kvs"]

    # Every submitting daemon watches the host records, so images must not change them.
    entries = read_entries("directory/hosts/")
    assert sum(entry["version"] > 1 for entry in entries) <= len(first_hosts)
    listings = read_entries("images/")
    for _ in range(2):
        assert run_fork(pool, parent) == warm_hosts
    assert (read_entries("images/"), read_entries("directory/hosts/")) == (listings, entries)
    assert run_fork(pool, pool.start_guest("repeated_forks", 2, MEMORY_MIB)) == warm_hosts
