"""A daemon at its limit of threads or descriptors refuses or delays work, and keeps running."""

import contextlib
import errno
import os
import resource
import socket
import sys
import time
from pathlib import Path

import pytest
from local_pool import wait_until
from scripted_fork import ScriptedFork

FORK_SCRIPT = """
import sys, flockfork
with flockfork.fork(1, timeout=float(sys.argv[1])):
    pass
"""


@contextlib.contextmanager
def lower_limit(pid, kind, value):
    original_limits = resource.prlimit(pid, kind)
    resource.prlimit(pid, kind, (value, original_limits[1]))
    yield
    resource.prlimit(pid, kind, original_limits)


def run_fork(pool, timeout_seconds, **options):
    pool.run_command("run", "--", sys.executable, "-c", FORK_SCRIPT, timeout_seconds, **options)


def test_connections_wait_for_a_thread(create_pool):
    pool = create_pool(2)
    pid = pool.get_daemon_pid("host0")
    size_bytes = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * resource.getpagesize()
    # RLIMIT_NPROC does not apply to root, but each thread needs address space for its stack.
    with (
        lower_limit(pid, resource.RLIMIT_AS, size_bytes + (7 << 20)),
        contextlib.ExitStack() as stack,
    ):
        for _ in range(50):
            connection = stack.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(str(pool.directory / "host0" / "guest.sock"))
        wait_until(lambda: "cannot create a thread" in pool.read_daemon_log("host0"))
    run_fork(pool, 60)
    assert pool.get_daemon_pid("host0") == pid


@pytest.mark.parametrize("host", ["host0", "host1"])
def test_forks_at_the_descriptor_limit_end_no_daemon(create_pool, host):
    pool = create_pool(2)
    pid = pool.get_daemon_pid(host)
    script = "import flockfork; flockfork.fork(1, timeout=0.3)"
    for free_count in range(4, 40, 4):
        fd_count = len(os.listdir(f"/proc/{pid}/fd"))
        with lower_limit(pid, resource.RLIMIT_NOFILE, fd_count + free_count):
            pool.run_command("run", "--", sys.executable, "-c", script, check=False)
    run_fork(pool, 60)
    assert pool.get_daemon_pid(host) == pid


def test_join_waits_for_a_descriptor(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    pid = pool.get_daemon_pid("host0")
    used_fds = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    with lower_limit(pid, resource.RLIMIT_NOFILE, min(set(range(10_000)) - used_fds) + 1):
        print("join -1", file=fork.parent.stdin, flush=True)
        time.sleep(6)  # The daemon drops a connection that it cannot serve for 5 s.
    assert fork.parent.stdout.readline() == "1 \n"


# The clone has an inherited file, which the daemon checks before the commit counts.
COMMIT_SCRIPT = """
import flockfork, os, sys, time
file = open(sys.executable, "rb")
cluster = flockfork.fork(1, timeout=60, max_attempts=1)
if cluster.is_clone:
    os.mkdir("running")
    while not os.path.exists("start"):
        time.sleep(0.02)
    cluster.commit_result(b"result")
else:
    print(cluster.fork_id)
"""


def test_commit_waits_for_a_descriptor(create_pool, tmp_path):
    pool = create_pool(2)
    pid = pool.get_daemon_pid("host1")
    for free_count in range(1, 7):
        directory = tmp_path / str(free_count)
        directory.mkdir()
        parent = pool.run_command("run", "--", sys.executable, "-c", COMMIT_SCRIPT, cwd=directory)
        wait_until((directory / "running").exists)
        free_fds = sorted(set(range(10_000)) - set(map(int, os.listdir(f"/proc/{pid}/fd"))))
        with lower_limit(pid, resource.RLIMIT_NOFILE, free_fds[free_count]):
            (directory / "start").touch()
            time.sleep(0.7)
        pool.run_command("wait", parent.stdout.strip(), "--timeout", 60)


def test_allocation_waits_for_memory(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    pid = pool.get_daemon_pid("host1")
    data_kib = int(Path(f"/proc/{pid}/status").read_text().partition("VmData:")[2].split()[0])
    with lower_limit(pid, resource.RLIMIT_DATA, (data_kib << 10) + (12 << 20)):
        fork.post_command(1, "send_large 1")
        time.sleep(2)
    assert fork.call_parent("receive_large 0")[0] == 0
    assert pool.get_daemon_pid("host1") == pid


def test_message_without_heap_space_fails_alone(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_clone(1, "attempt 0") == (1, "")
    pid = pool.get_daemon_pid("host1")
    data_kib = int(Path(f"/proc/{pid}/status").read_text().partition("VmData:")[2].split()[0])
    with lower_limit(pid, resource.RLIMIT_DATA, (data_kib << 10) + (24 << 20)):
        assert fork.call_clone(1, "send_large 1")[0] == -errno.ENOMEM
    assert pool.get_daemon_pid("host1") == pid
