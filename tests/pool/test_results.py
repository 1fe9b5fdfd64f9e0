"""Results through the loss of hosts, disks and blocks, and their retention."""

import os
import re
import shutil
import struct
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from local_pool import wait_until
from scripted_fork import SUCCEEDED, ScriptedFork

MEBIBYTE = 1 << 20


def run_fork(pool, clone_count, size_mib):
    fork_id = pool.run_guest("stream_result", clone_count, size_mib).stdout.strip()
    pool.run_command("wait", fork_id)
    return fork_id


def get_replica_hosts(pool, fork_id):
    return pool.read_json("inspect", fork_id)["members"][0]["result"]["replica_hosts"]


def find_replica(pool, host, fork_id):
    return next((pool.get_data_directory(host) / "forks" / fork_id).glob("result-1-*"), None)


def check_results(pool, fork_id, directory, clone_count, size_mib):
    pool.run_command("results", fork_id, "--output-directory", directory)
    assert sorted(int(path.name) for path in directory.iterdir()) == [*range(1, clone_count + 1)]
    for path in directory.iterdir():
        assert path.stat().st_size == size_mib * MEBIBYTE
        with path.open("rb") as result:
            body = result.read(MEBIBYTE)[16:]
            result.seek(0)
            for index in range(size_mib):
                assert result.read(MEBIBYTE) == struct.pack("<QQ", index, int(path.name)) + body


def test_daemon_memory_does_not_grow_with_the_result(create_pool, tmp_path):
    pool = create_pool(3)
    check_results(pool, run_fork(pool, 1, 384), tmp_path, 1, 384)
    for host in ("host0", "host1", "host2"):
        assert pool.read_peak_memory_mib(host) < 192


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_result_is_readable_right_after_its_host_is_lost(create_pool, tmp_path, action):
    pool = create_pool(3)
    fork_id = run_fork(pool, 2, 3)
    pool.inject_fault(get_replica_hosts(pool, fork_id)[0], action)
    check_results(pool, fork_id, tmp_path, 2, 3)


def test_result_survives_the_loss_of_both_original_hosts_in_turn(create_pool, tmp_path):
    pool = create_pool(4)
    fork_id = run_fork(pool, 1, 3)
    first_host, second_host = get_replica_hosts(pool, fork_id)
    pool.inject_fault(first_host, "kill")
    wait_until(lambda: first_host not in get_replica_hosts(pool, fork_id))
    pool.inject_fault(second_host, "kill")
    check_results(pool, fork_id, tmp_path, 1, 3)


def test_result_survives_wiping_each_host_in_turn(create_pool, tmp_path):
    pool = create_pool(2)
    fork_id = run_fork(pool, 1, 3)
    for host in ("host0", "host1"):
        pool.inject_fault(host, "wipe")
        wait_until(lambda host=host: find_replica(pool, host, fork_id))
    check_results(pool, fork_id, tmp_path, 1, 3)


def test_corrupt_replica_is_never_returned_and_is_restored(create_pool, tmp_path):
    pool = create_pool(2)
    fork_id = run_fork(pool, 1, 3)
    replica = find_replica(pool, "host0", fork_id)
    intact_bytes = replica.read_bytes()
    replica.write_bytes(intact_bytes[:MEBIBYTE] + bytes(8) + intact_bytes[MEBIBYTE + 8:])
    check_results(pool, fork_id, tmp_path, 1, 3)
    wait_until(lambda: replica.read_bytes() == intact_bytes)


def test_result_that_fits_no_disk_fails_the_clone_and_leaves_no_file(create_pool):
    pool = create_pool(2, disk_mib=16, settings={"min_free_disk_mib": 1})
    fork_id = pool.run_guest("stream_result", 1, 32).stdout.strip()
    assert pool.run_command("wait", fork_id, check=False).returncode == 1
    assert "No space left on device" in pool.run_command("logs", fork_id).stdout
    run_fork(pool, 1, 12)


def test_clone_killed_during_its_commit_leaves_no_file(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    # With no second host to reach, the commit waits after it has stored the first replica.
    pool.add_input_rules("host0", "tcp dport 7420 reject with tcp reset")
    fork.post_command(1, "commit 0 answer")
    wait_until(lambda: find_replica(pool, "host1", fork.fork_id))

    pool.run_command("kill", fork.fork_id)
    fork.parent.communicate()
    wait_until(lambda: fork.inspect_fork()["phase"] == "finished")
    pool.run_command("remove", fork.fork_id)
    wait_until(lambda: not list(pool.get_data_directory("host1").rglob("result-*")))


def test_pool_short_of_disk_refuses_forks_and_keeps_results(create_pool, tmp_path):
    pool = create_pool(2, disk_mib=16, settings={"min_free_disk_mib": 8})
    fork_id = run_fork(pool, 1, 7)
    refusal = pool.run_guest("scripted_member", 1, 0, 0, 1000, 1).stdout
    assert refusal.startswith("-11 ") and "disk" in refusal
    pool.inject_fault("host0,host1", "fill-disk")
    check_results(pool, fork_id, tmp_path, 1, 7)
    pool.inject_fault("host0,host1", "free-disk")
    pool.run_command("remove", fork_id)
    run_fork(pool, 1, 1)


def test_host_without_free_inodes_gets_no_clone(create_pool):
    pool = create_pool(2, disk_mib=64)
    pid, directory = pool.get_daemon_pid("host1"), pool.get_data_directory("host1")
    usage = os.statvfs(f"/proc/{pid}/root{directory}")
    options = f"remount,nr_inodes={usage.f_files - usage.f_ffree + 1}"
    command = ["nsenter", "--mount", f"--target={pid}", "mount", "-o", options, directory]
    subprocess.run(command, check=True)
    fork = ScriptedFork(pool, 1)
    assert fork.status < 0 and "free inodes" in fork.text


def test_result_leaves_min_free_disk_mib_free(create_pool):
    pool = create_pool(3, disk_mib=16, settings={"min_free_disk_mib": 8})
    fork_id = pool.run_guest("stream_result", 1, 12).stdout.strip()
    exit_status = pool.run_command("wait", fork_id, check=False).returncode
    for host in ("host0", "host1", "host2"):
        path = f"/proc/{pool.get_daemon_pid(host)}/root{pool.get_data_directory(host)}"
        assert shutil.disk_usage(path).free >= 8 * MEBIBYTE
    assert exit_status == 1
    assert "min_free_disk_mib is 8" in pool.run_command("logs", fork_id).stdout


UNORDERED_READER = """
import flockfork
with flockfork.fork(2, timeout=60) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"result")
for offset in (5, 1, 3, 0, 4, 2):
    cluster.read_result(1, offset, 1)
for offset in (5, 1, 3, 0, 4):
    cluster.read_result(2, offset, 1)
print(cluster.fork_id)
cluster.close()
"""


def test_reads_in_any_order_collect_a_result(shared_pool):
    parent = shared_pool.run_command("run", "--", sys.executable, "-c", UNORDERED_READER)

    def list_collected_ids():
        members = shared_pool.read_json("inspect", parent.stdout.strip())["members"]
        return [member["clone_id"] for member in members if member["result"]["is_collected"]]

    assert wait_until(list_collected_ids) == [1]


def test_retention_removes_a_fork_only_after_its_results_are_collected(create_pool, tmp_path):
    pool = create_pool(2, settings={"retention.max_age_seconds": 1})
    uncollected_id = run_fork(pool, 1, 1)
    collected_id = run_fork(pool, 1, 1)
    check_results(pool, collected_id, tmp_path, 1, 1)
    wait_until(lambda: [fork["fork_id"] for fork in pool.read_json("forks")] == [uncollected_id])
    wait_until(lambda: not find_replica(pool, "host1", collected_id))
    check_results(pool, uncollected_id, tmp_path, 1, 1)


def run_python(pool, source, *options):
    """Returns the fork ID. `source` is one line, which the only clone runs."""
    program = (
        "import flockfork, os\nwith flockfork.fork(1, timeout=60) as cluster:\n"
        f"    if cluster.is_clone: {source}\nprint(cluster.fork_id)"
    )
    return pool.run_command("run", *options, "--", sys.executable, "-c", program).stdout.strip()


def rename_host(pool, host, new_name):
    path = pool.directory / host / "flockforkd.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith("host_name")]
    path.write_text("\n".join([f"host_name = '{new_name}'", *lines]))


def list_fork_ids(pool):
    return [fork["fork_id"] for fork in pool.read_json("forks")]


def commit_and_read(pool):
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    fork.post_command(1, "exit 0")
    assert fork.call_parent("read 1") == (6, "answer")
    wait_until(lambda: fork.inspect_fork()["phase"] == "finished")
    return fork


def test_retention_spares_the_results_of_a_crashed_parent_and_of_an_open_handle(
    create_pool, tmp_path
):
    pool = create_pool(2, settings={"retention.max_age_seconds": 1})
    crashed_fork, open_fork = commit_and_read(pool), commit_and_read(pool)
    crashed_fork.parent.communicate("exit 3\n")
    pool.run_command("results", open_fork.fork_id, "--output-directory", tmp_path)
    pool.inject_fault("host0", "restart")

    closed_fork = commit_and_read(pool)
    closed_fork.parent.communicate()
    wait_until(lambda: closed_fork.fork_id not in list_fork_ids(pool))
    assert open_fork.call_parent("read 1") == (6, "answer")

    pool.inject_fault("host0", "kill-daemon")  # No daemon sees this parent's exit.
    open_fork.parent.communicate("exit 0\n")
    pool.inject_fault("host0", "restart")
    wait_until(lambda: open_fork.fork_id not in list_fork_ids(pool))
    assert list_fork_ids(pool) == [crashed_fork.fork_id]


def test_result_survives_new_names_of_both_its_hosts(create_pool, tmp_path):
    pool = create_pool(2)
    fork_id = run_fork(pool, 1, 1)
    pool.inject_fault("all", "kill")
    for host in ("host0", "host1"):
        os.utime(find_replica(pool, host, fork_id), (0, 0))
        rename_host(pool, host, f"new-{host}")
    pool.inject_fault("all", "restart")
    wait_until(lambda: sorted(get_replica_hosts(pool, fork_id)) == ["new-host0", "new-host1"])
    check_results(pool, fork_id, tmp_path, 1, 1)


def test_commit_does_not_name_a_host_that_was_replaced_at_its_address(create_pool):
    pool = create_pool(3, settings={"standby": False})
    fork = ScriptedFork(pool, 2)
    host = fork.get_member(2)["host"]
    fork.post_command(2, "exit 0")
    wait_until(lambda: fork.call_parent("member 2")[0] == SUCCEEDED)
    rename_host(pool, host, "replacement")
    pool.inject_fault(host, "wipe")
    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    assert host not in get_replica_hosts(pool, fork.fork_id)


def test_commit_replaces_a_replica_that_is_lost_while_it_waits_for_etcd(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    # A draining host takes a replica if no other host can.
    pool.run_command("drain", "host0", "--no-wait")
    pool.add_input_rules("host0", "tcp dport 7420 reject with tcp reset")
    fork.post_command(1, "commit 0 answer")
    wait_until(lambda: find_replica(pool, "host1", fork.fork_id))
    pool.inject_fault("store1,store2", "pause")
    pool.delete_input_rules("host0")
    wait_until(lambda: find_replica(pool, "host0", fork.fork_id)).unlink()
    pool.inject_fault("store1,store2", "resume")
    assert fork.receive_answer() == (0, "")
    for host in ("host0", "host1"):
        assert find_replica(pool, host, fork.fork_id).stat().st_mode & 0o777 == 0o400


def test_repair_sends_nothing_to_a_disk_without_room(create_pool):
    pool = create_pool(4, disk_mib=24, settings={"min_free_disk_mib": 1})
    pool.inject_fault("host0,host1", "kill")
    pool.run_command("wait", pool.run_guest("stream_result", 1, 12, host="host2").stdout.strip())
    pool.inject_fault("host0,host1", "restart")
    run_python(pool, "cluster.commit_result(os.urandom(16 << 20))", "--clone-hosts=host1")
    pool.run_command("drain", "host1", "--no-wait")
    hosts = [f"host{index}" for index in range(4)]
    pattern = "replica repair.*a replica of 16 MiB would leave less"
    wait_until(lambda: any(re.search(pattern, pool.read_daemon_log(host)) for host in hosts))


FAILING_PARENT = """
import flockfork, sys
def compute_result():
    with flockfork.fork(1, timeout=60) as cluster:
        if cluster.is_clone:
            cluster.commit_result(b"answer")
    print(cluster.fork_id, cluster.read_result(1).decode())
    return cluster
def read_result_without_join():
    cluster = flockfork.fork(1, timeout=60)
    if cluster.is_clone:
        with cluster:
            cluster.commit_result(b"answer")
            cluster.send_message(0, b"committed")
    print(cluster.fork_id, cluster.read_result(cluster.receive_message()[0]).decode())
read_result_without_join()
compute_result()
cluster = compute_result()
sys.exit(int(sys.argv[1]))
"""


def test_results_are_collected_only_if_the_python_parent_succeeds(shared_pool):
    def run_parent(exit_status):
        command = ["run", "--", sys.executable, "-c", FAILING_PARENT, exit_status]
        return shared_pool.run_command(*command, check=False).stdout.split()[::2]

    def list_collection_flags(fork_ids):
        forks = [shared_pool.read_json("inspect", fork_id) for fork_id in fork_ids]
        return [fork["members"][0]["result"]["is_collected"] for fork in forks]

    failed_ids, succeeded_ids = run_parent(1), run_parent(0)
    wait_until(lambda: list_collection_flags(succeeded_ids) == [True] * 3)
    assert list_collection_flags(failed_ids) == [False] * 3


def test_compressed_result_is_restored_on_a_disk_that_is_smaller_than_the_result(create_pool):
    pool = create_pool(2, disk_mib=16, settings={"min_free_disk_mib": 1})
    fork_id = run_python(pool, "cluster.commit_result(bytes(32 << 20))")
    pool.inject_fault("host0", "wipe")
    wait_until(lambda: f"{fork_id} clone_id=1 replica restored" in pool.read_daemon_log("host0"))


def test_slow_drain_does_not_delay_the_repair_of_a_lost_host(create_pool):
    pool = create_pool(5)
    pool.inject_fault("host2,host3,host4", "kill")
    source = "cluster.commit_result(os.urandom(48 << 20))"
    large_id = run_python(pool, source, "--clone-hosts=host1")
    pool.inject_fault("host2,host3,host4", "restart")
    pool.set_link("host0,host1", link_mbit=2)
    for host in ("host0", "host1"):
        pool.run_command("drain", host, "--no-wait")
    small_id = pool.run_guest("stream_result", 2, 0, host="host2").stdout.strip()
    pool.run_command("wait", small_id)
    pool.inject_fault("host4", "kill")
    wait_until(lambda: "host4" not in get_replica_hosts(pool, small_id))
    assert "host0" in get_replica_hosts(pool, large_id)


def test_commit_avoids_the_host_of_a_sibling_that_is_drained(create_pool):
    pool = create_pool(3, settings={"standby": False})
    fork = ScriptedFork(pool, 2)
    host = fork.get_member(2)["host"]
    fork.post_command(2, "exit 0")
    pool.run_command("drain", host)
    assert fork.call_clone(1, "commit 0 answer") == (0, "")
    assert host not in get_replica_hosts(pool, fork.fork_id)


def test_drain_ends_although_a_listed_result_no_longer_exists(create_pool):
    pool = create_pool(3)
    fork_id = run_fork(pool, 1, 1)
    hosts = get_replica_hosts(pool, fork_id)
    for host in hosts:
        find_replica(pool, host, fork_id).unlink()
    pool.run_command("drain", hosts[0], timeout_seconds=60)
    assert hosts[0] not in get_replica_hosts(pool, fork_id)


@pytest.mark.parametrize("is_drained_host_down", [True, False])
def test_drain_names_a_result_that_only_a_host_that_is_down_can_have(
    create_pool, is_drained_host_down
):
    """A restore of etcd that brings back a removed fork leaves the same state."""
    pool = create_pool(2)
    fork_id = run_fork(pool, 1, 1)
    other_host, down_host = sorted(get_replica_hosts(pool, fork_id))
    pool.inject_fault(down_host, "kill")
    find_replica(pool, other_host, fork_id).unlink()
    drained_host = down_host if is_drained_host_down else other_host
    drain = pool.run_command("drain", drained_host, check=False, timeout_seconds=120)
    assert drain.returncode == 1
    assert f"`flockfork remove {fork_id}`" in drain.stderr
    assert down_host in get_replica_hosts(pool, fork_id)
    pool.run_command("remove", fork_id)
    pool.run_command("drain", down_host)
    pool.run_command("forget", down_host)


@pytest.mark.parametrize("ending", ["read", "close", "exit", "results", "remove"])
def test_drain_waits_for_a_parent_with_an_unread_result(create_pool, tmp_path, ending):
    pool = create_pool(3)
    script = """
import flockfork, os, sys
with flockfork.fork(2, timeout=120) as cluster:
    if cluster.is_clone:
        cluster.commit_result(bytes(2 - cluster.member_id))
cluster.read_result(1)
print(cluster.fork_id, flush=True)
for line in sys.stdin:
    eval(line)
"""
    parent = pool.start_command("run", "--", sys.executable, "-c", script)
    fork_id = parent.stdout.readline().strip()
    drain = pool.start_command("drain", "host0")
    assert any(fork_id in line for line in drain.stderr)
    calls = {"read": "cluster.read_result(2)", "close": "cluster.close()", "exit": "os._exit(1)"}
    if ending in calls:
        print(calls[ending], file=parent.stdin, flush=True)
    else:
        options = ["--output-directory", tmp_path] if ending == "results" else []
        pool.run_command(ending, fork_id, *options)
    assert drain.wait(timeout=120) == 0


def test_no_clone_starts_on_a_host_after_its_drain_has_returned(create_pool):
    pool = create_pool(3)
    pool.add_input_rules("host2", "tcp dport 7420 drop")
    parent = pool.start_guest("scripted_member", 2, 0, 1, 10_000, 1)
    # A reservation creates the file of its log.
    wait_until(lambda: any((pool.get_data_directory("host1") / "temporary").iterdir()))
    pool.run_command("drain", "host1")
    pool.delete_input_rules("host2")
    assert int(parent.stdout.readline().split()[0]) < 0


def test_janitor_that_reaches_no_host_is_replaced(create_pool):
    pool = create_pool(3)
    hosts = {"host0", "host1", "host2"}

    def list_janitors():
        return {host for host in hosts if "now the pool's janitor" in pool.read_daemon_log(host)}

    janitors = wait_until(list_janitors)
    addresses = [row["address"] for row in pool.read_json("hosts") if row["host"] in janitors]
    for host in hosts - janitors:
        pool.add_input_rules(host, *(f"ip saddr {address} drop" for address in addresses))
    wait_until(lambda: list_janitors() - janitors)


def test_janitor_that_cannot_reach_the_target_of_a_repair_is_replaced(create_pool):
    pool = create_pool(4)
    pool.inject_fault("host2,host3", "kill")
    run_python(pool, "cluster.commit_result(b'answer')", "--clone-hosts=host1")
    command = ["get", "/flockfork/janitor", "--print-value-only"]
    wait_until(lambda: pool.run_etcdctl("store0", *command).strip() in ("host0", "host1"))
    for host in ("host2", "host3"):
        pool.add_input_rules(host, "tcp dport 7420 reject with tcp reset")
    pool.inject_fault("host2,host3", "restart")
    pool.run_command("drain", "host1", "--no-wait")
    text = "leaves the repair of replicas to another"
    wait_until(lambda: text in pool.read_daemon_log("host0") + pool.read_daemon_log("host1"))


def test_long_copy_finishes_although_another_repair_keeps_failing(create_pool):
    pool = create_pool(5)
    lost_hosts = get_replica_hosts(pool, run_python(pool, "cluster.commit_result(b'answer')"))
    parent, source, target = sorted({f"host{index}" for index in range(5)} - {*lost_hosts})
    pool.inject_fault(lost_hosts[0], "kill")
    rules = ("tcp dport 7420 reject with tcp reset", "tcp sport 7420 drop")
    pool.add_input_rules(lost_hosts[1], *rules)
    source_code = "cluster.commit_result(os.urandom(100_000_000))"
    fork_id = run_python(pool, source_code, f"--host={parent}", f"--clone-hosts={source}")
    pool.set_link("all", link_mbit=20)  # The copy outlasts the term of a janitor that resigns.
    pool.run_command("drain", source, timeout_seconds=200)
    assert sorted(get_replica_hosts(pool, fork_id)) == [parent, target]


def test_download_avoids_standard_descriptors_and_leaves_no_file_if_killed(create_pool, tmp_path):
    pool = create_pool(3)
    fork_id = run_fork(pool, 2, 1)
    pool.inject_fault("host1,host2", "pause")
    download = pool.start_command(
        "results", fork_id, "--output-directory", tmp_path, preexec_fn=lambda: os.closerange(0, 3)
    )

    def has_open_file():
        paths = Path(f"/proc/{download.pid}/fd").iterdir()
        with suppress(FileNotFoundError):  # A descriptor was closed meanwhile.
            return any(os.readlink(path).startswith(f"{tmp_path}/") for path in paths)

    wait_until(has_open_file)
    # An error message would otherwise enter a result.
    assert not any(str(tmp_path) in os.readlink(f"/proc/{download.pid}/fd/{fd}") for fd in range(3))
    download.kill()
    download.wait()
    assert not list(tmp_path.iterdir())
