"""Barrier calls while the caller's daemon is stopped or restarts."""

import errno
import os
import signal
import sys
import time

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

# Each member reports the outcome of its last call as the name of a directory.
SCRIPT = """
import os, sys, time, flockfork
def call_barrier(timeout):
    try:
        cluster.wait_barrier(timeout)
        return "opened"
    except TimeoutError:
        return "timeout"
cluster = flockfork.fork(1, timeout=60)
if cluster.is_clone:
    if sys.argv[1] == "True":
        call_barrier(0)
    cluster.send_message(0, b"")
else:
    cluster.receive_message()
    print(cluster.fork_id, flush=True)
while not os.path.exists(f"start{cluster.member_id}"):
    time.sleep(0.02)
os.mkdir(f"{cluster.member_id}.{call_barrier(1)}")
time.sleep(600)
"""


@pytest.mark.parametrize("has_clone_tried", [False, True])
def test_call_counts_only_if_it_succeeds(create_pool, tmp_path, has_clone_tried):
    pool = create_pool(2)
    command = [sys.executable, "-c", SCRIPT, has_clone_tried]
    fork_id = pool.start_command("run", "--", *command, cwd=tmp_path).stdout.readline().strip()
    wait_until(lambda: "host1" in pool.read_json("inspect", fork_id)["memory_servers"])
    daemon_pid = pool.get_daemon_pid("host0")
    (tmp_path / "start0").touch()
    time.sleep(0.5)
    os.kill(daemon_pid, signal.SIGSTOP)
    (tmp_path / "start1").touch()
    clone_outcome = wait_until(lambda: list(tmp_path.glob("1.*")))[0].suffix
    time.sleep(5)  # The library gives up 2 s after the timeout of each of two calls.
    os.kill(daemon_pid, signal.SIGCONT)
    assert wait_until(lambda: list(tmp_path.glob("0.*")))[0].suffix == clone_outcome


def test_arrival_before_a_restart_has_an_unknown_outcome(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    print("barrier -1", file=fork.parent.stdin, flush=True)
    parent_key = f"/flockfork/forks/{fork.fork_id}/members/0"
    wait_until(lambda: pool.run_etcdctl("store0", "get", "--keys-only", parent_key))
    pool.inject_fault("host0", "restart")
    assert fork.parent.stdout.readline().startswith(f"{-errno.ECONNRESET} ")
    assert fork.call_parent("barrier -1")[0] == -errno.ECONNRESET


def test_timeout_withdraws_the_arrival_of_an_earlier_attempt(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    fork.post_command(1, "barrier -1")
    clone_key = f"/flockfork/forks/{fork.fork_id}/members/1"
    wait_until(lambda: pool.run_etcdctl("store0", "get", "--keys-only", clone_key))
    pool.inject_fault("host1", "restart")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "barrier 100")[0] == -errno.ETIMEDOUT
    assert fork.call_parent("barrier 100")[0] == -errno.ETIMEDOUT


def test_python_reports_no_timeout_if_the_withdrawal_fails(create_pool, tmp_path):
    pool = create_pool(2)
    command = [sys.executable, "-c", SCRIPT.replace("call_barrier(1)", "call_barrier(10)"), True]
    parent = pool.start_command("run", "--", *command, cwd=tmp_path)
    parent_key = f"/flockfork/forks/{parent.stdout.readline().strip()}/members/0"
    daemon_pid = pool.get_daemon_pid("host0")
    (tmp_path / "start0").touch()
    wait_until(lambda: pool.run_etcdctl("store0", "get", "--keys-only", parent_key))
    os.kill(daemon_pid, signal.SIGSTOP)
    time.sleep(13)
    pool.inject_fault("host0", "kill-daemon")
    assert f"Errno {errno.ECONNRESET}" in parent.communicate(timeout=60)[1]
