"""`local up`, `local down` and the faults that act on processes and disks."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, LocalPool, wait_until


def read_process_state(pid):
    """Returns the state letter of process `pid`, or None once it has exited."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return None
    return None if state == "Z" else state


def read_parent_pid(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])


def start_sleeper(pool, host):
    """Starts a process on `host` that leaves its session and parent, and returns its PID."""
    script = "setsid sleep 600 </dev/null >/dev/null 2>&1 & echo $!"
    return int(pool.run_command("local", "exec", host, "--", "sh", "-c", script).stdout)


def get_host_states(pool):
    return {row["host"]: row["state"] for row in pool.read_json("hosts")}


def get_member_ids(pool):
    members = json.loads(pool.run_etcdctl("store0", "member", "list", "-w", "json"))["members"]
    return {member["peerURLs"][0]: member["ID"] for member in members}


@pytest.mark.parametrize("ending", ["down", "signal", "deletion"])
def test_no_process_or_mount_outlives_the_pool(create_pool, ending):
    pool = create_pool(2, disk_mib=16)
    assert get_host_states(pool) == {"host0": "ready", "host1": "ready"}
    assert str(pool.directory) not in Path("/proc/self/mounts").read_text()
    pids = [row["pid"] for row in pool.read_json("local", "status")]
    supervisor_pid = read_parent_pid(pids[0])
    pids += [supervisor_pid, start_sleeper(pool, "host1")]
    pool.inject_fault("host1", "pause")

    if ending == "down":
        pool.run_command("local", "down")
        assert list(pool.directory.iterdir()) == []
    else:
        if ending == "signal":
            os.kill(supervisor_pid, signal.SIGTERM)
        else:
            shutil.rmtree(pool.directory)
        wait_until(lambda: read_process_state(supervisor_pid) is None)
    assert [pid for pid in pids if read_process_state(pid)] == []


def test_deleted_pool_ends_although_a_new_one_has_its_directory(create_pool):
    pool = create_pool(1)
    supervisor_pid = read_parent_pid(pool.get_daemon_pid("host0"))
    pool.inject_fault("host0,store0,store1,store2", "pause")
    os.kill(supervisor_pid, signal.SIGSTOP)
    try:
        shutil.rmtree(pool.directory)
        pool.start_pool(1, network_only=True)
    finally:
        os.kill(supervisor_pid, signal.SIGCONT)
    try:
        wait_until(lambda: read_process_state(supervisor_pid) is None)
    except TimeoutError:
        os.kill(supervisor_pid, signal.SIGTERM)
        raise


def test_up_refuses_a_running_pool_and_replaces_a_crashed_one(create_pool):
    pool = create_pool(1)
    refusal = pool.run_command("local", "up", "--hosts", 1, check=False)
    assert "a pool already runs in" in refusal.stderr and refusal.returncode == 1

    daemon_pid = pool.get_daemon_pid("host0")
    os.kill(read_parent_pid(daemon_pid), signal.SIGKILL)
    wait_until(lambda: read_process_state(daemon_pid) is None)
    pool.start_pool(2)
    assert get_host_states(pool) == {"host0": "ready", "host1": "ready"}


@pytest.mark.parametrize(
    "options, expected_message",
    [
        (["--set", "cache.size=1"], "unknown key cache.size"),
        (["--set", "transport.fan_out=flood"], "transport.fan_out must be one of"),
        (["--set", "runtime_directory=/dev/null/run"], "host0 has exited; its log ends with"),
        (["--disk-mib=16", "--set=runtime_directory=/dev/null/run"], "host0 has exited"),
        (["--loss-percent", "101"], "--loss-percent"),
        (["--link-mbit", "nan"], "--link-mbit"),
        (["--mtu", "576"], "--mtu"),
    ],
)
def test_failed_up_names_the_cause_and_leaves_nothing(create_pool, options, expected_message):
    pool = create_pool(1, network_only=True)
    pool.run_command("local", "down")
    result = pool.run_command("local", "up", "--hosts", 1, *options, check=False)

    assert result.returncode != 0 and expected_message in result.stderr
    assert list(pool.directory.iterdir()) == []


def test_up_and_down_keep_files_that_belong_to_no_pool(tmp_path):
    user_file = tmp_path / "host0" / "notes"
    user_file.parent.mkdir()
    user_file.write_text("notes")
    pool = LocalPool(tmp_path)

    assert "belongs to no pool" in pool.run_command("local", "up", "--hosts", 1, check=False).stderr
    pool.run_command("local", "down")
    assert user_file.read_text() == "notes"


def test_process_faults_reach_exactly_the_processes_they_name(create_pool):
    pool = create_pool(2)
    sleeper_pid, other_sleeper_pid = start_sleeper(pool, "host1"), start_sleeper(pool, "host0")
    daemon_pid = pool.get_daemon_pid("host1")

    pool.inject_fault("host1", "pause")
    wait_until(lambda: read_process_state(sleeper_pid) == read_process_state(daemon_pid) == "T")
    wait_until(lambda: get_host_states(pool)["host1"] == "down")
    pool.inject_fault("host1", "resume")
    wait_until(lambda: get_host_states(pool)["host1"] == "ready")

    pool.inject_fault("host1", "kill-daemon")
    assert read_process_state(daemon_pid) is None
    pool.inject_fault("host1", "restart")
    assert read_process_state(sleeper_pid) == "S"
    daemon_pid = pool.get_daemon_pid("host1")
    assert read_process_state(daemon_pid) is not None

    pool.inject_fault("host1", "kill")
    assert read_process_state(daemon_pid) is None and read_process_state(sleeper_pid) is None
    assert read_process_state(other_sleeper_pid) == "S"


def test_wipe_erases_the_data_directory_and_restart_keeps_it(create_pool):
    pool = create_pool(1)
    marker = pool.get_data_directory("host0") / "marker"
    marker.touch()
    pool.inject_fault("host0", "restart")
    assert marker.exists()
    pool.inject_fault("host0", "wipe")
    assert not marker.exists()
    wait_until(lambda: get_host_states(pool) == {"host0": "ready"})


def test_fill_disk_leaves_the_daemon_no_space(create_pool):
    pool = create_pool(1, disk_mib=8)
    directory = f"/proc/{pool.get_daemon_pid('host0')}/root{pool.get_data_directory('host0')}"
    pool.inject_fault("host0", "fill-disk")
    assert shutil.disk_usage(directory).free == 0
    pool.inject_fault("host0", "free-disk")
    assert shutil.disk_usage(directory).free > 7 << 20


def test_fill_disk_refuses_the_machines_own_disk(create_pool):
    pool = create_pool(1, network_only=True)
    result = pool.run_command("local", "fault", "host0", "fill-disk", check=False)
    assert "start the pool with --disk-mib" in result.stderr


def test_wiped_etcd_member_rejoins_under_a_new_id_with_all_data(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "value")
    old_ids = get_member_ids(pool)
    pool.inject_fault("store2", "restart")
    assert get_member_ids(pool) == old_ids

    pool.inject_fault("store2", "wipe")
    new_ids = get_member_ids(pool)
    assert new_ids.keys() == old_ids.keys()
    assert sum(new_ids[url] != old_ids[url] for url in old_ids) == 1
    pool.inject_fault("store0", "kill")  # The new member is now part of every quorum.
    assert pool.run_etcdctl("store2", "get", "key", "--print-value-only") == "value\n"


def test_etcd_members_ignore_proxy_variables(create_pool, monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY"):
        monkeypatch.setenv(name, "http://127.0.0.1:9")
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    assert get_host_states(create_pool(1)) == {"host0": "ready"}


def test_etcd_members_without_data_never_found_a_new_cluster(create_pool):
    pool = create_pool(1)
    stores = ["store0", "store1", "store2"]
    pool.inject_fault(",".join(stores), "kill")
    pool.start_command("local", "fault", ",".join(stores), "wipe")

    for store in stores:
        wait_until(lambda: "waiting for a healthy quorum" in pool.read_daemon_log(store))
        assert not (pool.get_data_directory(store) / "etcd").exists()


def test_directory_may_exceed_the_length_of_a_socket_address(tmp_path):
    pool = LocalPool(tmp_path / ("d" * 150))
    try:
        pool.start_pool(5)
        pool.inject_fault("host1", "wipe")
        pool.environment["FLOCKFORK_POOL"] += "/"
        result = pool.run_command("run", "--", BUILD_DIRECTORY / "bin" / "hello")
        assert result.stdout.startswith("sum = ")
        socket_path = Path(pool.run_command("run", "--", "printenv", "FLOCKFORK_SOCKET").stdout)
        alias = socket_path.parent.parent
        assert alias.resolve() == pool.directory
    finally:
        pool.stop_pool()
    assert not alias.is_symlink()
    assert list(pool.directory.iterdir()) == []


@pytest.mark.parametrize("fault, recovery", [("isolate", "heal"), ("pause", "resume")])
def test_recovery_returns_once_the_host_is_ready(create_pool, fault, recovery):
    pool = create_pool(2)
    pool.inject_fault("host1", fault)
    wait_until(lambda: get_host_states(pool)["host1"] == "down")
    pool.inject_fault("host1", recovery)
    assert get_host_states(pool)["host1"] == "ready"


def test_pool_returns_with_its_data_after_a_reboot_of_every_node(create_pool):
    pool = create_pool(1)
    pool.run_etcdctl("store0", "put", "key", "value")
    marker = pool.get_data_directory("host0") / "marker"
    marker.touch()
    pool.inject_fault("host0,store0,store1", "kill")
    pool.inject_fault("host0,store0,store1,store2", "reboot")
    wait_until(lambda: get_host_states(pool) == {"host0": "ready"})
    assert pool.run_etcdctl("store2", "get", "key", "--print-value-only") == "value\n"
    assert marker.exists()
