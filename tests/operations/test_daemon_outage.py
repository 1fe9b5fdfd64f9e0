"""A parent's calls while its daemon is away."""

import errno
import sys
import time

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

RECONNECT_TIMEOUT_SECONDS = 30


def test_each_outage_has_its_own_timeout(create_pool):
    pool = create_pool(3)
    fork = ScriptedFork(pool, 1)
    print("join -1", file=fork.parent.stdin, flush=True)
    pool.inject_fault("host0", "restart")
    time.sleep(RECONNECT_TIMEOUT_SECONDS + 1)
    pool.inject_fault("host0", "restart")
    pool.run_command("kill", fork.fork_id)
    assert fork.parent.stdout.readline() == "0 \n"


def test_outage_accumulates_over_calls_with_short_timeouts(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    pool.inject_fault("host0", "kill-daemon")
    results = (fork.call_parent("join 250")[0] for _ in range(8 * RECONNECT_TIMEOUT_SECONDS))
    assert -errno.ECONNREFUSED in results


def test_join_after_a_restart_waits_for_etcd(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    pool.inject_fault("host0", "restart")
    pool.inject_fault("store0,store1", "pause")
    print("join -1", file=fork.parent.stdin, flush=True)
    time.sleep(5)
    pool.inject_fault("store0,store1", "resume")
    assert fork.parent.stdout.readline() == "1 \n"


READING_PARENT = """
import os, flockfork
with flockfork.fork(1, timeout=60) as cluster:
    if cluster.is_clone:
        cluster.commit_result(b"result")
cluster.read_result(1)
print(cluster.fork_id, flush=True)
input()
os._exit(0)
"""


def test_exit_after_a_restart_lets_read_results_expire(create_pool):
    pool = create_pool(2, settings={"retention.max_age_seconds": 1})
    parent = pool.start_command("run", "--", sys.executable, "-c", READING_PARENT)
    fork_id = parent.stdout.readline().strip()
    parent_key = f"/flockfork/forks/{fork_id}/members/0"
    wait_until(lambda: pool.run_etcdctl("store0", "get", "--keys-only", parent_key))
    pool.inject_fault("host0", "restart")
    assert pool.read_json("forks")
    parent.communicate("\n")
    wait_until(lambda: not pool.read_json("forks"), timeout_seconds=120)


def test_release_of_a_handle_without_a_daemon_marks_read_results_as_collected(create_pool):
    pool = create_pool(2)
    parents = {}
    for ending in ("exit(1)", "exit(0)", "cluster.close(); os._exit(1)"):
        script = READING_PARENT.replace("os._exit(0)", ending)
        parent = pool.start_command("run", "--", sys.executable, "-c", script)
        fork_id = parent.stdout.readline().strip()
        parent_key = f"/flockfork/forks/{fork_id}/members/0"
        wait_until(lambda key=parent_key: pool.run_etcdctl("store0", "get", "--keys-only", key))
        parents[fork_id] = parent
    pool.inject_fault("host0", "kill-daemon")
    for parent in parents.values():
        parent.communicate("\n")
    pool.inject_fault("host0", "restart")
    wait_until(lambda: not list(pool.directory.glob("host0/**/handles/*")))
    assert [is_result_collected(pool, fork_id) for fork_id in parents] == [False, True, True]


def is_result_collected(pool, fork_id):
    return pool.read_json("inspect", fork_id)["members"][0]["result"]["is_collected"]


def test_reads_of_a_result_add_up_across_a_restart(create_pool):
    pool = create_pool(2)
    parents = {}
    for first_range, second_range in (("0, 3", "3"), ("3", "0, 3"), ("0, 2", "3")):
        script = READING_PARENT.replace("read_result(1)", f"read_result(1, {first_range})")
        script = script.replace("os._exit(0)", f"cluster.read_result(1, {second_range})")
        parent = pool.start_command("run", "--", sys.executable, "-c", script)
        parents[parent.stdout.readline().strip()] = parent
    for action in ("kill-daemon", "restart"):
        pool.inject_fault("host0", action)
    for parent in parents.values():
        parent.communicate("\n")
        assert parent.returncode == 0
    wait_until(lambda: not list(pool.directory.glob("host0/**/handles/*")))
    assert [is_result_collected(pool, fork_id) for fork_id in parents] == [True, True, False]


@pytest.mark.parametrize("has_daemon", [True, False])
def test_execve_closes_the_parents_handle(create_pool, has_daemon):
    pool = create_pool(2)
    script = READING_PARENT.replace("os._exit(0)", "os.execlp('sh', 'sh', '-c', 'echo; read line')")
    parents = [pool.start_command("run", "--", sys.executable, "-c", script) for _ in range(2)]
    fork_ids = [parent.stdout.readline().strip() for parent in parents]
    if not has_daemon:
        pool.inject_fault("host0", "kill-daemon")
    print(file=parents[0].stdin, flush=True)
    assert parents[0].stdout.readline() == "\n"
    if not has_daemon:
        pool.inject_fault("host0", "restart")
    wait_until(lambda: is_result_collected(pool, fork_ids[0]), timeout_seconds=30)
    assert parents[0].poll() is None
    assert not is_result_collected(pool, fork_ids[1])


def test_aborted_fork_frees_the_host_of_its_unfinished_restore(create_pool):
    pool = create_pool(2, settings={"max_clone_count": 1, "source_timeout_seconds": 600})
    pool.add_input_rules("host1", "ip protocol udp counter drop")
    pool.start_guest("scripted_member", 1, 0, 0, 600_000, 1)
    wait_until(lambda: "packets 0 " not in pool.list_input_rules("host1"))
    time.sleep(0.5)  # The first datagram can precede the call for the restore.
    pool.inject_fault("host0", "restart")
    pool.delete_input_rules("host1")
    assert ScriptedFork(pool, 1).status == 1
