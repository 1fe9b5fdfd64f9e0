"""etcd members whose data comes back from a backup."""

import contextlib
import json
import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

STORES = ["store0", "store1", "store2"]


def back_up_stores(pool, stores, backup_directory):
    pool.inject_fault(",".join(stores), "pause")
    for store in stores:
        shutil.copytree(pool.get_data_directory(store) / "etcd", backup_directory / store)
    pool.inject_fault(",".join(stores), "resume")


def restore_store(pool, store, backup_directory, method):
    """`method` "copy" creates a new directory. Others keep it, and "snapshot" sets old times."""
    directory = pool.get_data_directory(store) / "etcd"
    shutil.rmtree(directory if method == "copy" else directory / "member")
    shutil.copytree(backup_directory / store, directory, dirs_exist_ok=True)
    if method == "snapshot":
        for path in directory.rglob("*"):
            os.utime(path, (0, 0))


def run_store_command(pool, command, stores):
    # As in the shell of an operator who has just used etcdctl.
    environment = pool.environment | {"ETCDCTL_ENDPOINTS": "unix://absent:0"}
    for store in stores:
        config_path = pool.directory / store / "flockforkd.toml"
        pool.run_command("store", command, "--config", config_path, env=environment)


def power_off(pool, stores):
    """A boot empties the runtime directory."""
    pool.inject_fault(",".join(stores), "kill")
    for store in stores:
        for path in (pool.directory / store).glob("etcd-position-*"):
            path.unlink()


def start_waiting_stores(pool, stores, message="waiting for a healthy quorum"):
    log_sizes = {store: len(pool.read_daemon_log(store)) for store in stores}
    restart = pool.start_command("local", "fault", ",".join(stores), "restart")
    for store in stores:
        wait_until(lambda: message in pool.read_daemon_log(store)[log_sizes[store]:])
    return restart


def read_key(pool, store):
    arguments = ("get", "key", "--print-value-only", "--command-timeout=2s")
    return wait_until(lambda: pool.run_etcdctl(store, *arguments, check=False)).strip()


def is_follower(pool, store):
    (row,) = json.loads(pool.run_etcdctl(store, "endpoint", "status", "--write-out=json"))
    return row["Status"]["leader"] != row["Status"]["header"]["member_id"]


def commit_result(pool):
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 confirmed") == (0, "")
    return fork


@pytest.mark.parametrize("method", ["copy", "snapshot"])
def test_member_from_a_backup_catches_up_as_a_new_member(create_pool, tmp_path, method):
    pool = create_pool(2)
    back_up_stores(pool, ["store2"], tmp_path)
    fork = commit_result(pool)
    pool.inject_fault("store2", "kill")
    restore_store(pool, "store2", tmp_path, method)
    pool.inject_fault("store2", "restart")
    assert (pool.get_data_directory("store2") / "etcd/discarded-member").is_dir()

    pool.inject_fault("store0", "kill")  # The new member is now part of every quorum.
    wait_until(lambda: pool.run_command("inspect", fork.fork_id, check=False).returncode == 0)
    assert fork.call_parent("read 1") == (9, "confirmed")


@pytest.mark.parametrize("position_file", ["kept", "lost", "restored", "rolled_back"])
def test_old_disk_and_lagging_member_elect_no_leader(create_pool, tmp_path, position_file):
    pool = create_pool(1)
    pool.run_etcdctl("store1", "put", "key", "old")
    (position_path,) = (pool.directory / "store1").glob("etcd-position-*")
    wait_until(position_path.read_text)
    shutil.copy2(position_path, tmp_path)
    back_up_stores(pool, ["store1"], tmp_path)
    pool.run_etcdctl("store1", "put", "key", "lagging")
    pool.inject_fault("store2", "kill")
    put = ("put", "key", "confirmed", "--command-timeout=2s")
    wait_until(lambda: pool.run_etcdctl("store1", *put, check=False))
    pool.inject_fault("store0,store1", "kill")
    if position_file == "lost":
        power_off(pool, STORES)
    elif position_file == "restored":
        backup_path = tmp_path / position_path.name
        wait_until(lambda: time.time() > backup_path.stat().st_mtime + 1)
        shutil.copy2(backup_path, position_path)
    elif position_file == "rolled_back":
        # After a block-level rollback, the file's change time agrees with the time in its record.
        boot_id, _, position = (tmp_path / position_path.name).read_text().split(" ", 2)
        position_path.write_text(f"{boot_id} {int((time.time() + 60) * 1e6):020} {position}")
    restore_store(pool, "store1", tmp_path, "snapshot")

    pool.start_command("local", "fault", "store2", "restart")
    start_waiting_stores(pool, ["store1"])
    pool.inject_fault("store0", "restart")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3


def test_follower_behind_its_acknowledged_entries_is_replaced(create_pool, tmp_path):
    pool = create_pool(1)
    follower = next(store for store in STORES if is_follower(pool, store))
    back_up_stores(pool, [follower], tmp_path)
    for value in ("acknowledged", "confirmed"):
        pool.run_etcdctl(follower, "put", "key", value)
    power_off(pool, [follower])
    restore_store(pool, follower, tmp_path, "contents")
    pool.inject_fault(follower, "restart")
    assert read_key(pool, follower) == "confirmed"


def test_pool_that_has_lost_a_member_needs_the_operator_only_after_a_boot(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    pool.inject_fault(",".join(STORES), "kill")
    survivors = ["store1", "store2"]
    pool.inject_fault(",".join(survivors), "restart")
    assert read_key(pool, "store1") == "confirmed"

    power_off(pool, survivors)
    start_waiting_stores(pool, survivors, "run `flockfork store confirm`")
    run_store_command(pool, "confirm", survivors)
    assert read_key(pool, "store2") == "confirmed"
    assert pool.get_daemon_pid("host0")


def test_member_with_the_newest_log_and_a_damaged_database_is_replaced(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    followers = [store for store in STORES if is_follower(pool, store)][:2]
    (leader,) = set(STORES) - set(followers)
    pool.inject_fault(",".join(followers), "kill")
    pool.run_etcdctl(leader, "del", "uncommitted", "--command-timeout=1s", check=False)
    power_off(pool, STORES)
    os.truncate(pool.get_data_directory(leader) / "etcd/member/snap/db", 8192)
    pool.inject_fault(",".join(STORES), "restart")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3


def test_member_with_a_damaged_earlier_log_segment_is_replaced(create_pool):
    pool = create_pool(1)
    log_directory = pool.get_data_directory("store1") / "etcd/member/wal"
    while len(list(log_directory.glob("*.wal"))) < 2:
        # A transaction whose condition fails takes space only in the log.
        branch = f"put filler {'x' * 60_000}\n"
        request = 'version("absent") = "1"\n\n' + "".join(
            branch.replace("filler", str(index)) for index in range(24)
        )
        with tempfile.TemporaryFile("w+") as file:
            print(request, "\n", sep="", file=file)
            file.seek(0)
            pool.run_etcdctl("store1", "txn", stdin=file)
    pool.run_etcdctl("store1", "put", "key", "confirmed")
    pool.inject_fault("store1", "kill")
    with open(min(log_directory.glob("*.wal")), "r+b") as segment:
        segment.seek(30_000_000)
        segment.write(b"damaged" * 10)
    pool.inject_fault("store1", "restart")
    assert read_key(pool, "store1") == "confirmed"


# The length in the second case exceeds the record, so that etcd exits at every start.
@pytest.mark.parametrize("damaged_value", [b"\x09corrupted", b"\x7fconfirmed"])
def test_member_with_a_changed_value_is_replaced(create_pool, damaged_value):
    pool = create_pool(1)
    pool.run_etcdctl("store1", "put", "key", "confirmed")
    database_path = pool.get_data_directory("store1") / "etcd/member/snap/db"
    wait_until(lambda: b"confirmed" in database_path.read_bytes())
    pool.run_etcdctl("store1", "put", "other", "later value")
    wait_until(lambda: b"later value" in database_path.read_bytes())
    pool.inject_fault("store1", "kill")
    database_path.write_bytes(database_path.read_bytes().replace(b"\x09confirmed", damaged_value))

    def restart_until_replaced():  # As the unit's Restart=always does.
        if not pool.get_daemon_pid("store1"):
            pool.run_command("local", "fault", "store1", "restart", check=False)
        return (pool.get_data_directory("store1") / "etcd/discarded-member").exists()

    wait_until(restart_until_replaced, timeout_seconds=120)
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3


@pytest.mark.parametrize("state", ["compacted", "ahead", "behind"])
def test_running_member_with_a_changed_value_stops(create_pool, tmp_path, state):
    pool = create_pool(1)
    pool.inject_fault("host0", "kill")
    wait_until(lambda: "found 0 leases" in pool.run_etcdctl("store1", "lease", "list"))
    response = json.loads(pool.run_etcdctl("store1", "put", "key", "confirmed", "-w", "json"))
    pool.run_etcdctl("store1", "compact", "--physical", response["header"]["revision"])
    pool.run_etcdctl("store1", "defrag")
    with open(pool.get_data_directory("store1") / "etcd/member/snap/db", "r+b") as file:
        os.pwrite(file.fileno(), b"corrupted", file.read().index(b"confirmed"))
    if state != "compacted":
        value = "corrupted" if state == "ahead" else "confirmed"
        (tmp_path / "request").write_text(f'value("key") = "{value}"\n\nput other 1\n\n\n')
        with open(tmp_path / "request") as request:
            pool.run_etcdctl("store0", "txn", stdin=request, check=False)
    wait_until(lambda: "differs from the majority" in pool.read_daemon_log("store1"))
    wait_until(lambda: not pool.get_daemon_pid("store1"))
    assert [read_key(pool, store) for store in ("store0", "store2")] == ["confirmed"] * 2
    init = ("store", "init", "--config", pool.directory / "store1/flockforkd.toml")
    assert "is damaged" in pool.run_command(*init, check=False).stderr


def test_member_is_not_added_while_the_others_differ(create_pool):
    pool = create_pool(1)
    leader, _, follower = sorted(STORES, key=lambda store: is_follower(pool, store))
    pool.run_etcdctl(leader, "put", "key", "confirmed")
    power_off(pool, [follower])
    shutil.rmtree(pool.get_data_directory(follower) / "etcd")
    pool.run_etcdctl(leader, "defrag")
    with open(pool.get_data_directory(leader) / "etcd/member/snap/db", "r+b") as file:
        os.pwrite(file.fileno(), b"corrupted", file.read().rindex(b"confirmed"))
    members = pool.run_etcdctl(leader, "member", "list")
    start_waiting_stores(pool, [follower], "have different data").kill()
    assert pool.run_etcdctl(leader, "member", "list") == members


def test_host_that_reaches_one_member_is_down_until_it_reaches_two(create_pool):
    pool = create_pool(2)
    address = {row["host"]: row["address"] for row in pool.read_json("local", "status")}["store1"]
    pool.add_input_rules("host1", f"ip saddr != {address} tcp sport 2379 drop")
    wait_until(lambda: "no majority of the members confirmed" in pool.read_daemon_log("host1"))
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "down")
    pool.delete_input_rules("host1")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "ready")


def test_member_stops_when_its_directory_is_replaced(create_pool):
    pool = create_pool(1)
    directory = pool.get_data_directory("store1")
    (directory / "etcd").rename(directory / "old_disk")
    (directory / "etcd").mkdir()
    wait_until(lambda: "has been replaced" in pool.read_daemon_log("store1"))
    wait_until(lambda: not pool.get_daemon_pid("store1"))


def test_members_start_once_their_disks_are_mounted(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    power_off(pool, STORES)
    directories = [pool.get_data_directory(store) for store in STORES]
    for directory in directories:
        (directory / "etcd").rename(directory / "unmounted")
    start_waiting_stores(pool, STORES)
    for directory in directories:
        (directory / "unmounted").rename(directory / "etcd")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3


def test_init_prefers_a_commit_to_more_entries_of_a_deposed_leader(create_pool):
    pool = create_pool(1)
    pool.inject_fault("host0", "kill")
    followers = [store for store in STORES if is_follower(pool, store)][:2]
    (leader,) = set(STORES) - set(followers)
    address = {row["host"]: row["address"] for row in pool.read_json("local", "status")}[leader]
    # The writes must reach the leader before it notices the loss of its quorum.
    script = f"""
        kill -KILL {' '.join(str(pool.get_daemon_pid(store)) for store in followers)}
        for index in $(seq 20); do
          etcdctl --endpoints=https://{address}:2379 --cacert=ca.crt --cert=host.crt \\
            --key=host.key --command-timeout=2s put uncommitted $index &
        done
        wait"""
    pool.run_command("local", "exec", leader, "--", "sh", "-c", script, cwd=pool.directory / leader)
    pool.inject_fault(leader, "kill")
    pool.inject_fault(",".join(followers), "restart")
    put = ("put", "key", "confirmed", "--command-timeout=5s")
    wait_until(lambda: pool.run_etcdctl(followers[0], *put, check=False))
    power_off(pool, STORES)
    run_store_command(pool, "init", STORES)
    pool.inject_fault(",".join(STORES), "restart")
    assert pool.run_etcdctl(leader, "get", "key", "--print-value-only").strip() == "confirmed"


def test_slow_init_does_not_prefer_a_lagging_member(create_pool, tmp_path):
    pool = create_pool(4)  # Each host has a lease of 3 s.
    follower = next(store for store in STORES if is_follower(pool, store))
    current_stores = [store for store in STORES if store != follower]
    pool.inject_fault(follower, "kill")
    pool.run_etcdctl(current_stores[0], "put", "key", "confirmed")
    power_off(pool, STORES)

    # The leases expire in the follower's private etcd before it answers the first request.
    wrapper_path = tmp_path / "etcdctl"
    wrapper_path.write_text(
        f'#!/bin/sh\nmkdir {tmp_path}/delayed && sleep 6\nexec {shutil.which("etcdctl")} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    environment = pool.environment | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    config_path = pool.directory / follower / "flockforkd.toml"
    pool.run_command("store", "init", "--config", config_path, env=environment)
    assert (tmp_path / "delayed").is_dir()
    run_store_command(pool, "init", current_stores)
    pool.inject_fault(",".join(STORES), "restart")
    assert pool.run_etcdctl(follower, "get", "key", "--print-value-only").strip() == "confirmed"
    assert pool.run_etcdctl(follower, "alarm", "list") == ""


def test_init_accepts_a_database_that_is_ahead_of_its_log(create_pool, tmp_path):
    pool = create_pool(1)
    log_directory = pool.get_data_directory("store0") / "etcd/member/wal"
    shutil.copytree(log_directory, tmp_path / "wal")
    for index in range(100):
        pool.run_etcdctl("store0", "put", "key", index)
    time.sleep(1)  # etcd writes its database every 100 ms.
    power_off(pool, STORES)
    shutil.rmtree(log_directory)
    shutil.copytree(tmp_path / "wal", log_directory)
    for store in STORES[1:]:
        shutil.rmtree(pool.get_data_directory(store) / "etcd")
    run_store_command(pool, "init", STORES)
    pool.inject_fault(",".join(STORES), "restart")
    assert pool.run_etcdctl("store1", "get", "key", "--print-value-only").strip() == "99"


def test_etcd_ends_with_its_log_monitor(create_pool):
    pool = create_pool(1)
    etcd_pid = pool.get_daemon_pid("store0")
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            if f"\nPPid:\t{etcd_pid}\n".encode() in (path / "status").read_bytes():
                os.kill(int(path.name), signal.SIGKILL)
    wait_until(lambda: not pool.get_daemon_pid("store0"))


def restore_snapshot(pool, store, snapshot_path, *options):
    directory = pool.get_data_directory(store) / "etcd"
    shutil.rmtree(directory, ignore_errors=True)
    pool.run_etcdctl(store, "snapshot", "restore", snapshot_path, "--data-dir", directory, *options)


def test_member_from_an_etcdctl_snapshot_joins_its_cluster(create_pool, tmp_path):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "old")
    pool.run_etcdctl("store0", "snapshot", "save", tmp_path / "backup.db")
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    power_off(pool, ["store0"])
    restore_snapshot(pool, "store0", tmp_path / "backup.db")
    pool.inject_fault("store0", "restart")
    assert read_key(pool, "store0") == "confirmed"


def start_logged_command(pool, host, command):
    with open(pool.directory / host / "log", "a") as log:
        options = {"cwd": pool.directory / host, "stdout": log, "stderr": log}
        pool.start_command("local", "exec", host, "--", *command, **options)


def configure_members(pool, member_hosts, starting_hosts):
    addresses = {row["host"]: row["address"] for row in pool.read_json("local", "status")}
    arguments = ["--store", ",".join(map(addresses.get, member_hosts))]
    arguments += ["--set=data_directory=data", "--set=runtime_directory=."]
    arguments += [f"{host}={addresses[host]}" for host in starting_hosts]
    pool.run_command("certificates", "--output-directory", pool.directory, *arguments)


def start_members(pool, member_hosts, starting_hosts, is_new_cluster=False):
    """Runs `store run` on `starting_hosts`, with `member_hosts` as etcd_endpoints."""
    configure_members(pool, member_hosts, starting_hosts)
    if is_new_cluster:
        run_store_command(pool, "init", starting_hosts)
    command = [pool.flockfork_path, "store", "run", "--config", "flockforkd.toml"]
    for host in starting_hosts:
        start_logged_command(pool, host, command)
    # A majority accepts writes before the other members have joined.
    for host in starting_hosts if is_new_cluster else ():
        wait_until(lambda: pool.run_etcdctl(host, "put", "joined", host, check=False))


def test_wiped_member_of_five_rejoins_while_another_is_down(create_pool):
    pool = create_pool(5, network_only=True)
    hosts = [f"host{index}" for index in range(5)]
    start_members(pool, hosts, hosts, is_new_cluster=True)
    wait_until(lambda: pool.run_etcdctl("host3", "put", "key", "confirmed", check=False))
    power_off(pool, ["host3", "host4"])
    shutil.rmtree(pool.get_data_directory("host3") / "etcd")
    start_members(pool, hosts, ["host3"])
    assert read_key(pool, "host3") == "confirmed"


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("failing_host", ["host0", "host2"], ids=["joined", "late"])
def test_cluster_survives_a_fault_before_its_last_member_has_joined(
    create_pool, failing_host, is_wiped
):
    pool = create_pool(3, network_only=True)
    hosts = ["host0", "host1", "host2"]
    configure_members(pool, hosts, hosts)
    run_store_command(pool, "init", hosts)
    pool.add_input_rules("host2", "tcp sport 2381 drop")  # It sends its report, but gets none.
    start_members(pool, hosts, hosts)
    wait_until(lambda: pool.run_etcdctl("host0", "put", "key", "confirmed", check=False))
    assert not (pool.get_data_directory("host2") / "etcd/member/wal").exists()
    power_off(pool, [failing_host])
    if is_wiped:
        shutil.rmtree(pool.get_data_directory(failing_host) / "etcd")
    pool.delete_input_rules("host2")
    start_members(pool, hosts, [failing_host])
    if is_wiped and failing_host == "host0":  # Only one member has data, which is no majority.
        wait_until(lambda: "run `flockfork store init` on each" in pool.read_daemon_log("host0"))
        power_off(pool, hosts)
        start_members(pool, hosts, hosts, is_new_cluster=True)
    assert [read_key(pool, host) for host in hosts] == ["confirmed"] * 3


def test_member_with_a_new_address_replaces_its_former_entry(create_pool):
    pool = create_pool(4, network_only=True)
    hosts = ["host0", "host1", "host2"]
    start_members(pool, hosts, hosts, is_new_cluster=True)
    wait_until(lambda: pool.run_etcdctl("host2", "put", "key", "confirmed", check=False))
    power_off(pool, ["host2"])
    (pool.get_data_directory("host2") / "etcd").rename(pool.get_data_directory("host3") / "etcd")
    start_members(pool, ["host0", "host1", "host3"], ["host3"])
    assert read_key(pool, "host3") == "confirmed"
    members = json.loads(pool.run_etcdctl("host3", "member", "list", "-w", "json"))["members"]
    assert len(members) == 3
    assert all(member["peerURLs"] == [f"https://{member['name']}:2380"] for member in members)


def test_member_at_a_new_address_waits_for_the_removal_of_the_old_one(create_pool):
    pool = create_pool(4, network_only=True)
    hosts = ["host0", "host1", "host2"]
    start_members(pool, hosts, hosts, is_new_cluster=True)
    wait_until(lambda: pool.run_etcdctl("host2", "put", "key", "confirmed", check=False))
    power_off(pool, ["host2"])
    start_members(pool, ["host0", "host1", "host3"], ["host3"])
    advice = wait_until(lambda: pool.read_daemon_log("host3").partition("run `etcdctl ")[2])

    def remove_member():
        pool.run_etcdctl("host0", *advice.partition("`")[0].split(), check=False)
        return "confirmed" in pool.run_etcdctl("host3", "get", "key", check=False)

    wait_until(remove_member)
    assert len(pool.run_etcdctl("host0", "member", "list").splitlines()) == 3


@pytest.mark.parametrize("are_others_reconfigured", [False, True])
def test_member_that_the_operator_has_removed_does_not_add_itself(
    create_pool, are_others_reconfigured
):
    pool = create_pool(3, network_only=True)
    hosts = ["host0", "host1", "host2"]
    start_members(pool, hosts, hosts, is_new_cluster=True)
    wait_until(lambda: pool.run_etcdctl("host2", "put", "key", "confirmed", check=False))
    (row,) = json.loads(pool.run_etcdctl("host2", "endpoint", "status", "--write-out=json"))
    power_off(pool, ["host2"])
    remove = ("member", "remove", f"{row['Status']['header']['member_id']:x}")

    def remove_member():
        pool.run_etcdctl("host0", *remove, "--command-timeout=2s", check=False)
        return len(pool.run_etcdctl("host0", "member", "list", check=False).splitlines()) == 2

    wait_until(remove_member)
    if are_others_reconfigured:
        power_off(pool, hosts[:2])
        start_members(pool, hosts[:2], hosts[:2])
    assert read_key(pool, "host0") == "confirmed"
    start_members(pool, hosts, ["host2"])
    wait_until(lambda: "have removed this one" in pool.read_daemon_log("host2"))
    assert len(pool.run_etcdctl("host0", "member", "list").splitlines()) == 2


def test_successful_start_of_one_of_two_members_does_not_count_as_failed(create_pool):
    pool = create_pool(2, network_only=True)
    hosts = ["host0", "host1"]
    start_members(pool, hosts, hosts, is_new_cluster=True)
    wait_until(lambda: pool.run_etcdctl("host0", "put", "key", "confirmed", check=False))
    power_off(pool, hosts)
    start_members(pool, hosts, hosts)
    assert read_key(pool, "host0") == "confirmed"
    path = pool.get_data_directory("host0") / "etcd/member/failed-starts"
    wait_until(lambda: path.read_text() == "0")


def start_member_of_0_4_0(pool, store):
    """Runs etcd as `store run` of 0.4.0 does: with no report port, position or address file."""
    address = {row["host"]: row["address"] for row in pool.read_json("local", "status")}[store]
    (pool.get_data_directory(store) / "etcd/address").unlink()
    command = ["etcd", f"--name={address}", "--data-dir=data/etcd", "--pre-vote=true"]
    command += ["--initial-cluster-state=existing", "--enable-grpc-gateway=false", "--logger=zap"]
    ports = {"listen-client": 2379, "advertise-client": 2379, "listen-peer": 2380}
    for option, port in ports.items():
        command.append(f"--{option}-urls=https://{address}:{port}")
    for prefix in ("--", "--peer-"):
        command += [f"{prefix}client-cert-auth=true", f"{prefix}trusted-ca-file=ca.crt"]
        command += [f"{prefix}cert-file=host.crt", f"{prefix}key-file=host.key"]
    start_logged_command(pool, store, command)


@pytest.mark.parametrize("steps", ["0 1 2", "012"])
def test_members_of_0_4_0_are_upgraded_singly_or_together(create_pool, steps):
    pool = create_pool(1)
    members = pool.run_etcdctl("store0", "member", "list")
    power_off(pool, STORES)
    for store in STORES:
        start_member_of_0_4_0(pool, store)
    for step in steps.split():
        put = ("put", "key", step, "--command-timeout=2s")
        wait_until(lambda: pool.run_etcdctl("store2", *put, check=False))
        init = ("store", "init", "--config", pool.directory / "store2/flockforkd.toml")
        assert step != "012" or "is running" in pool.run_command(*init, check=False).stderr
        stores = ",".join(f"store{index}" for index in step)
        pool.inject_fault(stores, "kill")
        pool.inject_fault(stores, "restart")
        assert [read_key(pool, store) for store in STORES] == [step] * 3
    assert pool.run_etcdctl("store0", "member", "list") == members


def test_two_upgraded_members_wait_for_the_upgrade_of_a_member_of_0_4_0(create_pool):
    pool = create_pool(1)
    members = pool.run_etcdctl("store0", "member", "list")
    power_off(pool, STORES)
    for store in STORES:
        start_member_of_0_4_0(pool, store)
    put = ("put", "key", "confirmed", "--command-timeout=2s")
    wait_until(lambda: pool.run_etcdctl("store2", *put, check=False))
    pool.inject_fault("store0,store1", "kill")
    start_waiting_stores(pool, STORES[:2], ":2381 does not answer")
    pool.inject_fault("store2", "kill")
    pool.inject_fault("store2", "restart")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3
    assert pool.run_etcdctl("store0", "member", "list") == members


def test_members_keep_their_ids_after_a_long_shutdown(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "confirmed")
    members = pool.run_etcdctl("store0", "member", "list")
    power_off(pool, STORES)
    for store in STORES:
        for path in (pool.get_data_directory(store) / "etcd").rglob("*"):
            os.utime(path, (0, 0))
    restart = pool.start_command("local", "fault", "store0,store1", "restart")
    wait_until(lambda: restart.poll() == 0 or "store confirm" in pool.read_daemon_log("store0"))
    pool.inject_fault("store2", "restart")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3
    assert pool.run_etcdctl("store0", "member", "list") == members


def test_documented_backup_restores_a_cluster_whose_members_wait(create_pool, tmp_path):
    pool = create_pool(2)
    saved_fork = commit_result(pool)
    pool.run_etcdctl("store1", "get", "key")  # Waits until this member has applied the commit.
    pool.run_etcdctl("store1", "snapshot", "save", tmp_path / "backup.db")
    later_fork = commit_result(pool)
    power_off(pool, ["host0", "host1", *STORES])
    for store in STORES:
        shutil.rmtree(pool.get_data_directory(store) / "etcd")
    start_waiting_stores(pool, STORES)

    restore_snapshot(pool, "store1", tmp_path / "backup.db")
    run_store_command(pool, "init", STORES)
    pool.inject_fault("host0,host1", "restart")
    check_result_is_quarantined(pool, later_fork)
    pool.run_command("results", saved_fork.fork_id, "--output-directory", tmp_path / "results")
    assert (tmp_path / "results/1").read_text() == "confirmed"


def test_init_keeps_the_last_write_of_the_only_surviving_member(create_pool):
    pool = create_pool(1)
    database_path = pool.get_data_directory("store0") / "etcd/member/snap/db"
    pool.run_etcdctl("store0", "put", "key", "old")
    pool.run_etcdctl("store0", "endpoint", "hashkv")  # Flushes the database file.
    pool.inject_fault("store0", "pause")
    lagging_database = database_path.read_bytes()
    pool.inject_fault("store0", "resume")
    put = ("put", "key", "confirmed", "--command-timeout=2s")
    wait_until(lambda: pool.run_etcdctl("store0", *put, check=False))
    power_off(pool, STORES)
    database_path.write_bytes(lagging_database)  # Only the log has the last write.
    for store in ("store1", "store2"):
        shutil.rmtree(pool.get_data_directory(store) / "etcd")

    run_store_command(pool, "init", STORES)
    pool.inject_fault(",".join(STORES), "restart")
    assert [read_key(pool, store) for store in STORES] == ["confirmed"] * 3


def restore_cluster(pool, backup_directory):
    pool.inject_fault(",".join(STORES), "kill")
    for store in STORES:
        restore_store(pool, store, backup_directory, "copy")
    restart = pool.start_command("local", "fault", ",".join(STORES), "restart")
    for store in STORES:
        wait_until(lambda: "is a copy" in pool.read_daemon_log(store))
    run_store_command(pool, "init", STORES)
    assert restart.wait() == 0


def check_result_is_quarantined(pool, fork):
    for host in ("host0", "host1"):
        quarantine_directory = pool.get_data_directory(host) / "quarantine" / fork.fork_id
        wait_until(lambda: list(quarantine_directory.glob("result-1-*")))
        assert f"fork_id={fork.fork_id} quarantining result-1-" in pool.read_daemon_log(host)
    assert commit_result(pool).call_parent("read 1") == (9, "confirmed")


def test_hosts_keep_the_results_that_a_restored_cluster_has_lost(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_stores(pool, STORES, tmp_path)
    fork = commit_result(pool)
    restore_cluster(pool, tmp_path)

    wait_until(lambda: not pool.get_daemon_pid("host0") and not pool.get_daemon_pid("host1"))
    assert "etcd has returned to an earlier state" in pool.read_daemon_log("host1")
    pool.inject_fault("host0,host1", "restart")
    check_result_is_quarantined(pool, fork)


def test_drain_fails_until_quarantined_results_are_moved_away(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_stores(pool, STORES, tmp_path)
    fork = commit_result(pool)
    pool.inject_fault("host0,host1", "kill")
    restore_cluster(pool, tmp_path)
    pool.inject_fault("host0,host1", "restart")
    result = pool.run_command("drain", "host1", check=False)
    assert result.returncode == 1 and f"{fork.fork_id}/result-1-" in result.stderr
    directory = pool.get_data_directory("host1") / "quarantine" / fork.fork_id
    (path,) = wait_until(lambda: list(directory.glob("result-1-*")))
    shutil.move(path, tmp_path)
    pool.run_command("drain", "host1")


def test_daemon_notices_a_restore_whose_revision_has_passed_its_own(create_pool, tmp_path):
    pool = create_pool(1)

    def advance_revision():
        output = pool.run_etcdctl("store0", "put", "key", "value", "--write-out=json")
        return json.loads(output)["header"]["revision"]

    pool.inject_fault("host0", "pause")
    revision = advance_revision()
    back_up_stores(pool, STORES, tmp_path)
    restore_cluster(pool, tmp_path)
    wait_until(lambda: advance_revision() > revision)
    pool.start_command("local", "fault", "host0", "resume")
    wait_until(lambda: "etcd has returned to an earlier state" in pool.read_daemon_log("host0"))


def test_stopped_hosts_keep_the_results_that_a_recent_backup_lacks(create_pool, tmp_path):
    pool = create_pool(2)
    back_up_stores(pool, STORES, tmp_path)
    fork = commit_result(pool)
    pool.inject_fault("host0,host1", "kill")
    restore_cluster(pool, tmp_path)

    pool.inject_fault("host0,host1", "restart")
    check_result_is_quarantined(pool, fork)


def test_report_of_a_superseded_attempt_deletes_no_result_of_its_successor(create_pool, tmp_path):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    paused_host = fork.get_member(1)["host"]
    pool.inject_fault(",".join([paused_host, *STORES]), "pause")
    back_up_stores(pool, STORES, tmp_path)
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "commit 0 confirmed") == (0, "")
    replica_hosts = fork.get_member(1)["result"]["replica_hosts"]
    pool.inject_fault(",".join(replica_hosts), "kill")
    # Without `store init`, the cluster keeps its ID.
    power_off(pool, STORES)
    for store in STORES:
        restore_store(pool, store, tmp_path, "snapshot")
    pool.inject_fault(",".join(STORES), "restart")

    # The backup has every revision that this daemon knows, so it reports the end of attempt 1.
    pool.inject_fault(paused_host, "resume")
    wait_until(lambda: pool.run_command("kill", fork.fork_id, check=False).returncode == 0)
    wait_until(lambda: fork.get_member(1).get("paging"))
    assert fork.get_member(1)["attempt"] == 1

    pool.inject_fault(",".join(replica_hosts), "kill-daemon")
    pool.inject_fault(",".join(replica_hosts), "restart")
    for host in replica_hosts:
        data_directory = pool.get_data_directory(host)
        wait_until(lambda: not list(data_directory.glob("forks/*/result-1-*")))
        (replica,) = data_directory.glob("quarantine/*/result-1-*")
        assert b"confirmed" in replica.read_bytes()
