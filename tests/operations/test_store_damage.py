"""Faults of one etcd member that must not spread to the others, or to a restored cluster."""

import base64
import json
import os
import re
import shutil
from pathlib import Path

import pytest
from local_pool import wait_until
from stored_data import back_up_etcd, list_keys, restore_etcd
from test_store_restore import (
    STORES,
    commit_result,
    is_follower,
    power_off,
    read_key,
    run_store_command,
    start_waiting_stores,
)


def append_log_entries(pool, store, directory):
    """A member that misses them needs the leader's snapshot."""
    (directory / "put").write_bytes(b"\0\0\0\0\x09\x0a\x04load\x12\x01x")  # A gRPC frame.
    address = next(row for row in pool.read_json("local", "status") if row["host"] == store)
    files = pool.directory / store
    command = ["curl", "--silent", "--noproxy", "*", "--http2", "--parallel", "--parallel-max", 100]
    command += ["--cacert", files / "ca.crt", "--cert", files / "host.crt"]
    command += ["--key", files / "host.key", "--header", "content-type: application/grpc"]
    command += ["--data-binary", f"@{directory}/put"]
    command += [f"https://{address['address']}:2379/etcdserverpb.KV/Put#[1-11000]"]
    pool.run_command("local", "exec", store, "--", *command, errors="replace")


def read_value(pool, store, key):
    output = pool.run_etcdctl(store, "get", key, "-w", "json", "--command-timeout=2s", check=False)
    return output and base64.b64decode(json.loads(output)["kvs"][0]["value"])


def corrupt_database(pool, store, value):
    with open(pool.get_data_directory(store) / "etcd/member/snap/db", "r+b") as database:
        for match in re.finditer(re.escape(value), database.read()):
            os.pwrite(database.fileno(), bytes([value[-1] ^ 1]), match.end() - 1)


def test_lagging_member_takes_no_snapshot_of_a_damaged_leader(create_pool, tmp_path):
    pool = create_pool(1)
    leader, _, lagging = sorted(STORES, key=lambda store: is_follower(pool, store))
    pool.run_etcdctl(leader, "put", "key", "confirmed")
    pool.inject_fault(lagging, "kill")
    append_log_entries(pool, leader, tmp_path)
    corrupt_database(pool, leader, b"confirmed")  # No checksum tells which member is right.
    start_waiting_stores(pool, [lagging], "have different data").kill()
    assert "applying snapshot" not in pool.read_daemon_log(lagging)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_running_member_keeps_only_the_snapshot_of_an_intact_leader(
    create_pool, tmp_path, is_damaged
):
    pool = create_pool(1)
    leader, intact, lagging = sorted(STORES, key=lambda store: is_follower(pool, store))
    pool.run_etcdctl(leader, "put", "key", "confirmed")
    pool.inject_fault(lagging, "isolate")
    append_log_entries(pool, leader, tmp_path)
    if is_damaged:
        corrupt_database(pool, leader, b"confirmed")  # No checksum tells which member is right.
    pool.inject_fault(lagging, "heal")
    wait_until(lambda: "applying snapshot" in pool.read_daemon_log(lagging))
    if is_damaged:
        wait_until(lambda: not all(map(pool.get_daemon_pid, STORES)))
        assert "have different data" in pool.read_daemon_log(lagging)
        start_waiting_stores(pool, [lagging], "have different data").kill()
    else:
        pool.run_etcdctl(leader, "put", "later", "value")
        wait_until(lambda: read_value(pool, lagging, "later"))
        assert read_key(pool, lagging) == "confirmed"
    assert read_key(pool, intact) == "confirmed"


def test_member_that_the_quorum_needs_does_not_pause_after_a_snapshot(create_pool, tmp_path):
    pool = create_pool(1)
    leader, other, lagging = sorted(STORES, key=lambda store: is_follower(pool, store))
    pool.inject_fault(lagging, "isolate")
    append_log_entries(pool, leader, tmp_path)
    pool.inject_fault(other, "kill")
    status_path = Path(f"/proc/{pool.get_daemon_pid(lagging)}/status")
    pool.inject_fault(lagging, "heal")

    def accepts_write():
        assert "T (stopped)" not in status_path.read_text()
        return pool.run_etcdctl(lagging, "put", "key", "value", "--command-timeout=1s", check=False)

    wait_until(accepts_write)
    assert "applying snapshot" in pool.read_daemon_log(lagging)


@pytest.mark.parametrize("damaged_member_count", [1, 2])
def test_member_without_a_majority_restores_a_record_that_its_checksum_proves(
    create_pool, damaged_member_count
):
    pool = create_pool(2)
    fork = commit_result(pool)
    key = f"/flockfork/forks/{fork.fork_id}/members/1"
    leader, intact, other = sorted(STORES, key=lambda store: is_follower(pool, store))
    # With two, as after the leader has sent its snapshot to a member that was cut off.
    damaged_stores = [leader, other][:damaged_member_count]
    if damaged_member_count == 1:
        pool.inject_fault(other, "kill")
    value = wait_until(lambda: read_value(pool, intact, key))
    for store in damaged_stores:
        assert wait_until(lambda: read_value(pool, store, key)) == value
        pool.run_etcdctl(store, "endpoint", "hashkv")  # Flushes the database file.
    pool.inject_fault(",".join(damaged_stores), "pause")  # No comparison sees only one damaged.
    for store in damaged_stores:
        corrupt_database(pool, store, value)
    pool.inject_fault(",".join(damaged_stores), "resume")
    wait_until(lambda: f"value of {key} is corrupt" in pool.read_daemon_log(intact))
    wait_until(lambda: [read_value(pool, store, key) for store in (leader, intact)] == [value] * 2)
    assert "differs from the majority" not in pool.read_daemon_log(intact)


def test_member_whose_database_is_replaced_under_it_stops(create_pool):
    """A defragmentation that overlaps the receipt of a snapshot does that."""
    pool = create_pool(1)
    pool.run_etcdctl("store1", "put", "key", "confirmed")
    path = pool.get_data_directory("store1") / "etcd/member/snap/db"
    shutil.copy(path, path.with_name("old")).rename(path)
    wait_until(lambda: not pool.get_daemon_pid("store1"))
    assert "database has been deleted" in pool.read_daemon_log("store1")
    pool.inject_fault("store1", "restart")
    assert read_key(pool, "store1") == "confirmed"


def test_slow_init_does_not_prefer_a_database_that_is_ahead_of_its_log(create_pool, tmp_path):
    pool = create_pool(4)  # Each host has a lease of 3 s.
    # The loss of a follower causes no election, during which leases could expire.
    leader, other, follower = sorted(STORES, key=lambda store: is_follower(pool, store))
    directory = pool.get_data_directory(follower) / "etcd"
    backup = tmp_path / "backup/member"
    shutil.copytree(directory / "member/wal", backup / "wal")
    for index in range(3):  # etcd skips as many further entries, the revocations among them.
        pool.run_etcdctl(follower, "put", "key", index)
    pool.run_etcdctl(follower, "endpoint", "hashkv")  # Flushes the database file.
    pool.inject_fault(follower, "pause")
    shutil.copytree(directory / "member/snap", backup / "snap")
    pool.inject_fault(follower, "kill")
    pool.run_etcdctl(leader, "put", "key", "confirmed")
    power_off(pool, STORES)
    shutil.rmtree(directory)
    shutil.copytree(backup.parent, directory)

    # The leases expire in the private etcd before it answers the first request.
    wrapper_path = tmp_path / "etcdctl"
    wrapper_path.write_text(
        f'#!/bin/sh\ncase "$*" in *" get "*) mkdir {tmp_path}/delayed && sleep 6; esac\n'
        f'exec {shutil.which("etcdctl")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    environment = pool.environment | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    config_path = pool.directory / follower / "flockforkd.toml"
    pool.run_command("store", "init", "--config", config_path, env=environment)
    assert (tmp_path / "delayed").is_dir()
    run_store_command(pool, "init", [leader, other])
    pool.inject_fault(",".join(STORES), "restart")
    assert read_key(pool, follower) == "confirmed"


def test_removed_member_with_an_empty_disk_waits_until_the_operator_adds_it(create_pool):
    pool = create_pool(1)
    wait_until(lambda: len(list_keys(pool, "/flockfork-store/members/")) == 3)
    (row,) = json.loads(pool.run_etcdctl("store2", "endpoint", "status", "--write-out=json"))
    power_off(pool, ["store2"])

    def change_members(expected_count, *arguments):
        pool.run_etcdctl("store0", "member", *arguments, "--command-timeout=2s", check=False)
        members = pool.run_etcdctl("store0", "member", "list", check=False)
        return len(members.splitlines()) == expected_count

    wait_until(lambda: change_members(2, "remove", f"{row['Status']['header']['member_id']:x}"))
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    shutil.rmtree(pool.get_data_directory("store2") / "etcd")
    start_waiting_stores(pool, ["store2"], "have removed this one")
    assert len(pool.run_etcdctl("store0", "member", "list").splitlines()) == 2
    advice = pool.read_daemon_log("store2").partition("`etcdctl member ")[2].partition("`")[0]
    wait_until(lambda: change_members(3, *advice.split()))
    assert read_key(pool, "store2") == "confirmed"


def test_documented_backup_fails_on_a_member_that_is_cut_off(create_pool, tmp_path):
    pool = create_pool(1)
    manual = (Path(__file__).parents[2] / "docs/operations.md").read_text()
    command = re.search(r"(?s)cd /etc/flockfork &&.*?/var/backups/flockfork.db", manual)[0]
    address = next(row for row in pool.read_json("local", "status") if row["host"] == "store0")
    command = command.replace("ADDRESS", address["address"]).replace("/var/backups", str(tmp_path))
    command = command.replace("/etc/flockfork", str(pool.directory / "store0"))

    def run_backup():
        arguments = ("local", "exec", "store0", "--", "sh", "-c", command)
        return pool.run_command(*arguments, check=False).returncode == 0

    pool.inject_fault("store0", "isolate")
    put = ("put", "key", "confirmed", "--command-timeout=2s")
    wait_until(lambda: pool.run_etcdctl("store1", *put, check=False))
    assert not run_backup() and not (tmp_path / "flockfork.db").exists()
    pool.inject_fault("store0", "heal")
    wait_until(run_backup)
    assert b"confirmed" in (tmp_path / "flockfork.db").read_bytes()


def test_restore_marks_the_replicas_whose_commit_it_may_have_lost(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_etcd(pool, tmp_path / "backup.db")
    commit_result(pool)
    pool.inject_fault("all", "kill")
    for path in pool.directory.glob("host*/data/forks/*/result-*"):
        path.chmod(0o600)  # As after a crash between the ledger's write and the marking.
    restore_etcd(pool, tmp_path / "backup.db")

    def list_modes():
        paths = pool.directory.glob("host*/data/quarantine/*/result-*")
        return [path.stat().st_mode & 0o777 for path in paths]

    # No report of an earlier attempt deletes a marked replica.
    wait_until(lambda: len(list_modes()) == 2)
    assert list_modes() == [0o400] * 2
