"""The control plane while hosts and etcd members fail."""

import errno
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_pool import wait_until
from scripted_fork import FAILED, LONG_TIMEOUT_MS, ScriptedFork
from test_repeated_forks import list_snapshots

# By whether the shutdown was orderly.
DAEMON_EXIT_CAUSES = {
    True: "its daemon was shut down",
    False: "its daemon has restarted without an orderly shutdown",
}


def verify_in_all_clones(fork, gate_path):
    for clone_id in range(1, fork.status + 1):
        fork.post_command(clone_id, f"verify 0 {gate_path}")


def read_results(fork, output_directory):
    fork.pool.run_command("results", fork.fork_id, "--output-directory", output_directory)
    return {int(path.name): path.read_text() for path in output_directory.iterdir()}


def wait_for_standby(fork, excluded_hosts=()):
    def find_servers():
        servers = set(fork.inspect_fork()["memory_servers"]) - set(excluded_hosts)
        return servers if len(servers) == 2 else None

    return wait_until(find_servers)


def shut_down_daemon(pool, host):
    os.kill(pool.get_daemon_pid(host), signal.SIGTERM)
    wait_until(lambda: pool.get_daemon_pid(host) is None)


@pytest.mark.parametrize("action", ["kill", "kill-daemon", "pause", "isolate"])
def test_clone_of_a_lost_host_restarts_elsewhere(create_pool, action):
    pool = create_pool(4)
    fork = ScriptedFork(pool, 2)
    lost_host = fork.get_member(1)["host"]
    pool.inject_fault(lost_host, action)
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "attempt 0") == (2, "")
    member = fork.get_member(1)
    assert member["host"] not in (lost_host, "host0", fork.get_member(2)["host"])
    assert member["earlier_attempts"][0]["host"] == lost_host
    assert fork.call_clone(2, "attempt 0") == (1, "")


def test_rolling_restart_of_daemons_costs_no_attempt(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1, max_attempts=2)
    expected_reasons = []
    for attempt in range(1, 6):
        assert fork.call_clone(1, "attempt 0") == (attempt, "")
        host = fork.get_member(1)["host"]
        is_orderly = attempt != 3
        if not is_orderly:
            pool.inject_fault(host, "kill-daemon")
        pool.inject_fault(host, "restart")
        expected_reasons.append(f"host {host} lost: {DAEMON_EXIT_CAUSES[is_orderly]}")
        fork.wait_for_attempt(1, attempt + 1)
    fork.post_command(1, "exit 7")
    assert fork.join_clones() == 0
    member = fork.get_member(1)
    assert [earlier["failure_reason"] for earlier in member["earlier_attempts"]] == expected_reasons
    assert member["failure_reason"] == "exited with status 7"


def test_fenced_attempt_cannot_commit_when_its_host_returns(create_pool):
    pool = create_pool(4)
    fork = ScriptedFork(pool, 1)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    paused_host = fork.get_member(1)["host"]
    pool.inject_fault(paused_host, "pause")
    fork.wait_for_attempt(1, 2)
    gate_path.touch()
    pool.inject_fault(paused_host, "resume")
    wait_until(lambda: "attempt=1 ended" in pool.read_daemon_log(paused_host))
    assert fork.call_clone(1, "commit 0 second") == (0, "")
    assert fork.call_parent("read 1") == (6, "second")


def test_cpu_priority_is_raised_for_etcd_only(shared_pool):
    def read_session_nice_value(host):
        pid = shared_pool.get_daemon_pid(host)
        return int(Path(f"/proc/{pid}/autogroup").read_text().split()[-1])

    assert read_session_nice_value("store0") == -20
    assert read_session_nice_value("host0") == 0


def test_clone_survives_the_expiry_of_every_lease(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 2, max_attempts=1)
    for lease_id in pool.run_etcdctl("store0", "lease", "list").splitlines()[1:]:
        pool.run_etcdctl("store0", "lease", "revoke", lease_id)
    wait_until(lambda: "registering again" in pool.read_daemon_log("host0"))
    assert ScriptedFork(pool, 2).status == 2
    assert [fork.call_clone(clone_id, "attempt 0") for clone_id in (1, 2)] == [(1, "")] * 2


def test_fork_avoids_a_paused_host_that_is_still_listed(create_pool):
    pool = create_pool(5)
    first = ScriptedFork(pool, 3)
    preferred_host = first.get_member(1)["host"]
    assert first.call_parent("kill 0") == (0, "")
    pool.inject_fault(preferred_host, "pause")
    second = ScriptedFork(pool, 3)
    assert second.status == 3
    assert preferred_host not in [member["host"] for member in second.inspect_fork()["members"]]


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_fork_survives_two_successive_memory_servers(create_pool, tmp_path, transport):
    pool = create_pool(7, transport=transport)
    fork = ScriptedFork(pool, 3, image_mib=32)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    (standby,) = wait_for_standby(fork) - {"host0"}
    pool.inject_fault("host0", "kill")
    wait_for_standby(fork, excluded_hosts=["host0"])
    pool.inject_fault(standby, "kill")
    gate_path.touch()
    pool.run_command("wait", fork.fork_id, "--timeout", 60)
    assert read_results(fork, tmp_path) == {1: "intact", 2: "intact", 3: "intact"}


def test_standby_replaces_a_coordinator_that_keeps_its_lease_but_does_not_answer(create_pool):
    pool = create_pool(5)
    fork = ScriptedFork(pool, 2)
    (standby,) = wait_for_standby(fork) - {"host0"}
    lost_host = fork.get_member(1)["host"]
    # host0 still reaches etcd and serves pages, but takes part in no control call.
    pool.add_input_rules("host0", "tcp sport 7420 drop", "tcp dport 7420 drop")
    wait_until(lambda: "takes over from host=host0" in pool.read_daemon_log(standby))
    pool.inject_fault(lost_host, "kill")
    wait_until(lambda: "clone_id=1 attempt=2 restarts" in pool.read_daemon_log(standby))
    assert "lease has expired" not in pool.read_daemon_log("host0")
    assert fork.get_member(2)["attempt"] == 1


def test_host_with_memory_for_one_image_runs_a_clone_and_is_the_standby(create_pool, tmp_path):
    pool = create_pool(3, settings={"memory_limit_mib": 128})
    fork = ScriptedFork(pool, 2, image_mib=64)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    wait_for_standby(fork)
    pool.inject_fault("host0", "kill")
    gate_path.touch()
    pool.run_command("wait", fork.fork_id, "--timeout", 60)
    assert read_results(fork, tmp_path) == {1: "intact", 2: "intact"}


def test_clones_fail_when_the_only_copy_of_a_page_is_lost(create_pool):
    pool = create_pool(3, settings={"standby": False, "source_timeout_seconds": 2})
    fork = ScriptedFork(pool, 2, image_mib=64)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    pool.inject_fault("host0", "kill")
    gate_path.touch()
    assert pool.run_command("wait", fork.fork_id, "--timeout", 60, check=False).returncode == 1
    for member in fork.inspect_fork()["members"]:
        assert member["failure_reason"].startswith("page source lost")


@pytest.mark.parametrize("is_orderly", [True, False])
def test_clones_do_not_wait_for_a_memory_server_whose_daemon_has_exited(create_pool, is_orderly):
    pool = create_pool(4, settings={"standby": False, "source_timeout_seconds": 3600})
    fork = ScriptedFork(pool, 2, image_mib=64)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    if is_orderly:
        shut_down_daemon(pool, "host0")
    else:
        pool.inject_fault("host0", "kill-daemon")
        pool.inject_fault("host0", "restart")
    gate_path.touch()
    assert pool.run_command("wait", fork.fork_id, "--timeout", 60, check=False).returncode == 1
    cause = f"the last memory server was host0, and {DAEMON_EXIT_CAUSES[is_orderly]}"
    for member in fork.inspect_fork()["members"]:
        assert member["failure_reason"].startswith("page source lost")
        assert member["failure_reason"].endswith(cause)


def test_clones_that_need_no_further_page_outlive_the_last_memory_server(create_pool, tmp_path):
    pool = create_pool(4, settings={"standby": False, "source_timeout_seconds": 2})
    gate_path = pool.directory / "gate"
    parent = pool.start_guest("resident_clones", gate_path, host="host0")
    fork_id = parent.stdout.readline().strip()
    pool.inject_fault("host0", "kill-daemon")
    pool.inject_fault("host0", "restart")
    wait_until(lambda: pool.read_json("inspect", fork_id)["memory_servers"] == [])
    # The parent fails 5 s later, which exceeds source_timeout_seconds.
    hosts = [member["host"] for member in pool.read_json("inspect", fork_id)["members"]]
    wait_until(lambda: any("member_id=0" in pool.read_daemon_log(host) for host in hosts))
    gate_path.touch()
    pool.run_command("wait", fork_id, "--timeout", 60)
    pool.run_command("results", fork_id, "--output-directory", tmp_path)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["finished"] * 2


def test_clone_fails_when_no_host_can_restart_it(create_pool):
    pool = create_pool(3, settings={"restart_timeout_seconds": 1})
    fork = ScriptedFork(pool, 2)
    pool.inject_fault(fork.get_member(1)["host"], "kill")
    assert fork.call_parent(f"barrier {LONG_TIMEOUT_MS}")[0] == -errno.EHOSTDOWN
    state, text = fork.call_parent("member 1")
    assert state == FAILED and "no host could restart the clone" in text


def test_parent_collects_results_after_its_daemon_restarts(create_pool):
    pool = create_pool(4)
    fork = ScriptedFork(pool, 2)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    wait_for_standby(fork)
    pool.inject_fault("host0", "kill-daemon")
    pool.inject_fault("host0", "restart")
    gate_path.touch()
    assert fork.join_clones() == 2
    assert fork.call_parent("read 2") == (6, "intact")
    assert fork.call_parent("barrier 0")[0] == -errno.EHOSTDOWN


def test_commit_waits_for_quorum_and_new_forks_fail_clearly(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    pool.inject_fault("store0,store1", "kill")
    fork.post_command(1, "commit 0 delayed")
    refused = ScriptedFork(pool, 1, timeout_ms=2000)
    assert refused.status == -errno.ETIMEDOUT and "etcd" in refused.text
    assert fork.call_parent("receive 0")[0] == -errno.ETIMEDOUT
    pool.inject_fault("store0,store1", "restart")
    assert fork.receive_answer() == (0, "")
    assert fork.call_parent("read 1") == (7, "delayed")


def test_clone_message_waits_until_etcd_confirms_its_attempt(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    # To both hosts this looks like a partition whose other side has restarted the clone.
    pool.inject_fault("store0,store1", "kill")
    fork.post_command(1, "attempt 0")

    def is_message_withheld():
        status, text = fork.call_parent("receive 0")
        assert status == -errno.ETIMEDOUT, text
        return "etcd" in text

    wait_until(is_message_withheld)
    pool.inject_fault("store0,store1", "restart")
    assert fork.receive_answer() == (1, "")


def test_parent_host_is_a_memory_server_whenever_it_has_the_snapshot(create_pool):
    pool = create_pool(4)
    fork = ScriptedFork(pool, 1)

    def list_servers():
        return fork.inspect_fork()["memory_servers"]

    wait_for_standby(fork)
    pool.inject_fault("host0", "pause")
    wait_until(lambda: "host0" not in list_servers())
    pool.inject_fault("host0", "resume")
    wait_until(lambda: list_servers()[0] == "host0")

    for pid in list_snapshots(pool):
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: "host0" not in list_servers())
    wait_for_standby(fork)
    assert "host0" in fork.inspect_fork()["filling_standbys"]  # It still serves files.


def test_fork_waits_for_hosts_whose_leases_have_just_been_revoked(create_pool):
    pool = create_pool(2)
    pool.inject_fault("host1", "pause")
    # The daemon of host0 keeps its lease, like one that has not noticed the revocation yet.
    pool.run_etcdctl("store0", "del", "--prefix", "/flockfork/directory/hosts/")
    parent = pool.start_guest("queued_fork", 1, 1, 0, 0, 0)
    wait_until(lambda: pool.read_json("forks"))
    pool.inject_fault("host1", "restart")
    assert parent.wait(timeout=120) == 0, parent.stdout.read()


def test_fork_whose_creating_write_is_lost_gets_an_aborted_record(create_pool):
    pool = create_pool(2)
    stores = ("store0", "store1", "store2")
    # The record is the only request of the fork that exceeds this size.
    pool.environment["FLOCKFORK_CLONE_HOSTS"] = ""
    pool.environment["SLURM_JOB_NODELIST"] = f"host1,{'n' * 50}[10-60]"
    for store in stores:
        pool.add_input_rules(store, "tcp dport 2379 meta length > 2500 drop")
    assert ScriptedFork(pool, 1, timeout_ms=5000).status == -errno.ETIMEDOUT
    for store in stores:
        pool.delete_input_rules(store)
    # That record makes the creating write fail, however late it arrives.
    arguments = ("get", "--prefix", "--keys-only", "/flockfork/summaries/")
    fork_id = Path(wait_until(lambda: pool.run_etcdctl("store0", *arguments).strip())).name
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "aborted")


def test_fork_succeeds_if_its_lease_expires_during_the_creating_write(create_pool):
    pool = create_pool(2)
    stores = ("store0", "store1", "store2")
    pool.environment["FLOCKFORK_CLONE_HOSTS"] = ""
    host_names = ["host1", *(f"n{index}{'n' * 50}" for index in range(60))]
    pool.environment["SLURM_JOB_NODELIST"] = ",".join(host_names)
    for store in stores:
        pool.add_input_rules(store, "tcp dport 2379 meta length > 2500 counter drop")
    with ThreadPoolExecutor() as executor:
        fork = executor.submit(ScriptedFork, pool, 1, timeout_ms=90000)
        wait_until(lambda: any("packets 0" not in pool.list_input_rules(name) for name in stores))
        for lease_id in pool.run_etcdctl("store0", "lease", "list").splitlines()[1:]:
            pool.run_etcdctl("store0", "lease", "revoke", lease_id, check=False)
        time.sleep(2)  # Exceeds the timeout of the first try.
        for store in stores:
            pool.delete_input_rules(store)
        assert fork.result().status == 1


def check_restart_after_blocking_pages(fork, tmp_path):
    pool = fork.pool
    pool.add_input_rules(fork.get_member(1)["host"], "meta l4proto udp drop")
    verify_in_all_clones(fork, pool.directory)
    fork.wait_for_attempt(1, 2)
    verify_in_all_clones(fork, pool.directory)
    assert fork.join_clones() == 1
    assert read_results(fork, tmp_path) == {1: "intact"}


def test_clone_whose_host_receives_no_pages_restarts_if_a_standby_has_them(create_pool, tmp_path):
    pool = create_pool(4, settings={"source_timeout_seconds": 5})
    fork = ScriptedFork(pool, 1, image_mib=64)
    wait_for_standby(fork)
    check_restart_after_blocking_pages(fork, tmp_path)


def test_clone_whose_host_receives_no_pages_restarts_without_a_standby(create_pool, tmp_path):
    pool = create_pool(3, settings={"source_timeout_seconds": 5, "standby": False})
    check_restart_after_blocking_pages(ScriptedFork(pool, 1, image_mib=64), tmp_path)


def test_clone_that_is_partitioned_from_its_memory_server_restarts(create_pool, tmp_path):
    pool = create_pool(3, settings={"source_timeout_seconds": 8, "standby": False})
    fork = ScriptedFork(pool, 1, image_mib=64)
    gate_path = pool.directory / "gate"
    verify_in_all_clones(fork, gate_path)
    address = {row["host"]: row["address"] for row in pool.read_json("local", "status")}["host0"]
    pool.add_input_rules(fork.get_member(1)["host"], f"ip saddr {address} drop")
    gate_path.touch()
    fork.wait_for_attempt(1, 2)
    verify_in_all_clones(fork, pool.directory)
    assert fork.join_clones() == 1
    assert read_results(fork, tmp_path) == {1: "intact"}


def test_clones_finish_behind_a_path_that_drops_large_packets(create_pool, tmp_path):
    pool = create_pool(3, mtu=9000)
    # A local link keeps batches of datagrams together, so the rule matches frames of one fragment.
    pool.add_input_rules("host1", "udp length > 1480 @th,144,8 != 0 @th,328,8 1 drop")
    fork = ScriptedFork(pool, 2, max_attempts=1, image_mib=16)
    verify_in_all_clones(fork, pool.directory)
    assert fork.join_clones() == 2
    assert read_results(fork, tmp_path) == {1: "intact", 2: "intact"}


def test_clones_finish_if_their_hosts_cannot_relay_to_each_other(create_pool, tmp_path):
    pool = create_pool(9, transport="relay", link_mbit=1000)
    address = {row["host"]: row["address"] for row in pool.read_json("local", "status")}["host0"]
    for index in range(1, 9):
        pool.add_input_rules(f"host{index}", f"meta l4proto udp ip saddr != {address} drop")
    pool.run_guest("scan_memory", tmp_path, 8, 128, 1, 1)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["0"] * 8
    assert "open page_port between all hosts" in pool.read_daemon_log("host0")


def test_clone_that_cannot_reach_its_task_queue_restarts_elsewhere(create_pool, tmp_path):
    pool = create_pool(3)
    program = (
        "import flockfork, os, time\n"
        "def process_item(item):\n"
        "    open('started', 'w').close()\n"
        "    while not os.path.exists('gate'):\n"
        "        time.sleep(0.05)\n"
        "flockfork.map(process_item, [0], 1)\n"
    )
    job = pool.start_command("run", "--", sys.executable, "-c", program, cwd=tmp_path)
    wait_until((tmp_path / "started").exists)
    (fork,) = pool.read_json("forks")
    (member,) = pool.read_json("inspect", fork["fork_id"])["members"]
    route = ("ip", "route", "add", "blackhole", pool.read_json("local", "status")[0]["address"])
    pool.run_command("local", "exec", member["host"], "--", *route)
    (tmp_path / "gate").touch()
    assert job.wait(timeout=120) == 0, job.stderr.read()
