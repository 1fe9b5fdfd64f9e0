"""SIGKILL to flockforkd while a clone, or its fork(2) child, is blocked on a page or a file.

FLOCKFORK_KILL_COUNT sets the number of killed daemons for each kind of reader.
"""

import contextlib
import math
import os
import select
import signal
from pathlib import Path

import pytest
from local_pool import wait_until

pytestmark = pytest.mark.emulated

CLONE_COUNT = 4
KILL_COUNT = int(os.environ.get("FLOCKFORK_KILL_COUNT", 8))
CLONE_HOSTS = ",".join(f"host{index + 1}" for index in range(CLONE_COUNT))
# Nothing but the reader's own fault may fetch its page.
SETTINGS = {"standby": False, "transport.prefetch": False}


def get_wait_channels(state_path, process_name="blocked_reader"):
    """Returns the kernel function in which each thread that maps `state_path` waits."""
    channels = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "comm").read_text(errors="replace").strip() != process_name:
                continue
            if str(state_path) in (directory / "maps").read_text():
                channels += [path.read_text() for path in directory.glob("task/*/wchan")]
    return channels


def start_blocked_readers(pool, state_path, reader):
    """Returns the parent and the fork ID once each reader waits for the isolated host0."""
    state_path.write_bytes(bytes(1 + CLONE_COUNT))
    parent = pool.start_guest("blocked_reader", state_path, CLONE_COUNT, reader)
    fork_id = parent.stdout.readline().strip()
    assert fork_id, parent.stderr.read()
    wait_until(lambda: state_path.read_bytes()[1:] == b"r" * CLONE_COUNT)
    pool.inject_fault("host0", "isolate")
    with state_path.open("r+b") as state_file:
        state_file.write(b"\1")
    wait_until(lambda: get_wait_channels(state_path).count("handle_userfault") == CLONE_COUNT)
    return parent, fork_id


def start_file_reader(pool, state_path, reader):
    state_path.write_bytes(bytes(2))
    state_path.with_suffix(".input").write_bytes(b"\1" * (16 << 20))
    pool.start_guest("file_reader", state_path, reader)
    wait_until(lambda: state_path.read_bytes()[1:] == b"r")


def stop_init_processes(daemon_pid):
    """Returns their pidfds. A stopped init process cannot end its clone when the daemon dies."""
    init_pidfds = []
    for children_path in Path(f"/proc/{daemon_pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for child_pid in map(int, children_path.read_text().split()):
                pidfd = os.fdopen(os.pidfd_open(child_pid))
                signal.pidfd_send_signal(pidfd.fileno(), signal.SIGSTOP)
                init_pidfds.append(pidfd)
    return init_pidfds


def has_exited(pidfd):
    poller = select.poll()
    poller.register(pidfd, select.POLLIN)
    return bool(poller.poll(0))


@pytest.mark.parametrize("reader", ["clone", "child"])
def test_blocked_reader_never_reads_a_zero(create_pool, reader):
    pool = create_pool(1 + CLONE_COUNT, settings=SETTINGS)
    state_path = pool.directory / "state"
    for _ in range(math.ceil(KILL_COUNT / CLONE_COUNT)):
        parent, fork_id = start_blocked_readers(pool, state_path, reader)
        daemon_pids = {row["host"]: row["pid"] for row in pool.read_json("local", "status")}
        for host in CLONE_HOSTS.split(","):
            os.kill(daemon_pids[host], signal.SIGKILL)
        wait_until(lambda: not get_wait_channels(state_path))
        assert state_path.read_bytes()[1:] == b"r" * CLONE_COUNT

        pool.inject_fault("host0", "heal")
        pool.inject_fault(CLONE_HOSTS, "restart")
        pool.run_command("kill", fork_id)
        parent.communicate(timeout=60)


@pytest.mark.parametrize("reader", ["clone", "child", "unmapping_clone"])
def test_reader_that_outlives_its_daemon_stays_blocked(create_pool, reader):
    pool = create_pool(1 + CLONE_COUNT, settings=SETTINGS)
    state_path = pool.directory / "state"
    start_blocked_readers(pool, state_path, reader)
    daemon_pids = {row["host"]: row["pid"] for row in pool.read_json("local", "status")}
    for host in CLONE_HOSTS.split(","):
        stop_init_processes(daemon_pids[host])
    pool.inject_fault(CLONE_HOSTS, "kill-daemon")
    pool.inject_fault("host0", "heal")

    # The hosts' leases expire seconds after the kernel has released all of the daemons' files.
    log_path = pool.directory / "host0" / "log"
    wait_until(lambda: log_path.read_text().count("is fenced") >= CLONE_COUNT)
    assert get_wait_channels(state_path).count("handle_userfault") == CLONE_COUNT
    assert state_path.read_bytes()[1:] == b"r" * CLONE_COUNT


@pytest.mark.parametrize("reader", ["clone", "child"])
def test_read_of_a_served_file_blocks_until_init_ends_the_clone(create_pool, reader):
    pool = create_pool(2, settings=SETTINGS)
    state_path = pool.directory / "state"
    start_file_reader(pool, state_path, reader)
    pool.inject_fault("host0", "isolate")
    with state_path.open("r+b") as state_file:
        state_file.write(b"\1")
    wait_until(lambda: "folio_wait_bit_common" in get_wait_channels(state_path, "file_reader"))
    daemon_pids = {row["host"]: row["pid"] for row in pool.read_json("local", "status")}
    init_pidfds = stop_init_processes(daemon_pids["host1"])
    pool.inject_fault("host1", "kill-daemon")
    pool.inject_fault("host0", "heal")

    # The host's lease expires seconds after the kernel has released all of the daemon's files.
    wait_until(lambda: "is fenced" in (pool.directory / "host0" / "log").read_text())
    assert state_path.read_bytes()[1:] == b"r"
    assert get_wait_channels(state_path, "file_reader")
    for init_pidfd in init_pidfds:
        signal.pidfd_send_signal(init_pidfd.fileno(), signal.SIGCONT)
    wait_until(lambda: all(map(has_exited, init_pidfds)))
    assert state_path.read_bytes()[1:] == b"r"


@pytest.mark.parametrize("fault", ["source_loss", "source_loss_without_init", "daemon_and_init"])
def test_child_ends_before_it_sees_a_failed_read_of_a_served_file(create_pool, fault):
    kills_daemon_and_init = fault == "daemon_and_init"
    settings = {"source_timeout_seconds": 60 if kills_daemon_and_init else 2, "max_clone_count": 16}
    pool = create_pool(2, settings=SETTINGS | settings)
    state_paths = [pool.directory / f"state{index:02}" for index in range(16)]
    for state_path in state_paths:
        start_file_reader(pool, state_path, "child")
    if fault == "source_loss_without_init":  # As if another kill of the clone had ended init.
        stop_init_processes(pool.get_daemon_pid("host1"))
    pool.inject_fault("host0", "isolate")
    for state_path in state_paths:
        with state_path.open("r+b") as state_file:
            state_file.write(b"\1")
    if kills_daemon_and_init:
        for path in state_paths:
            wait_until(lambda: "folio_wait_bit_common" in get_wait_channels(path, "file_reader"))
        daemon_pid = pool.read_json("local", "status")[1]["pid"]
        init_pidfds = stop_init_processes(daemon_pid)
        daemon_pidfd = os.fdopen(os.pidfd_open(daemon_pid))
        pool.inject_fault("host1", "kill-daemon")
        wait_until(lambda: has_exited(daemon_pidfd))
        for init_pidfd in init_pidfds:
            signal.pidfd_send_signal(init_pidfd.fileno(), signal.SIGKILL)
    wait_until(lambda: not any(get_wait_channels(path, "file_reader") for path in state_paths))
    assert b"".join(path.read_bytes()[1:] for path in state_paths) == b"r" * len(state_paths)


def test_clone_that_outlives_its_daemon_cannot_commit(create_pool):
    """So a read that fails with the daemon's death cannot change a result."""
    pool = create_pool(2)
    state_path = pool.directory / "state"
    state_path.write_bytes(bytes(2))
    parent = pool.start_guest("late_committer", state_path)
    wait_until(lambda: state_path.read_bytes()[1:] == b"r")
    init_pidfds = stop_init_processes(pool.get_daemon_pid("host1"))
    pool.inject_fault("host1", "kill-daemon")
    with state_path.open("r+b") as state_file:
        state_file.write(b"\1")
    wait_until(lambda: state_path.read_bytes()[1:] != b"r")
    assert state_path.read_bytes()[1:] == b"e"
    for init_pidfd in init_pidfds:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(init_pidfd.fileno(), signal.SIGCONT)
    pool.inject_fault("host1", "restart")
    assert parent.communicate(timeout=60)[0] == "later attempt\n"


def test_blocked_reader_continues_when_the_source_returns(create_pool):
    pool = create_pool(1 + CLONE_COUNT, settings=SETTINGS)
    state_path = pool.directory / "state"
    start_blocked_readers(pool, state_path, "child")
    pool.inject_fault("host0", "heal")
    wait_until(lambda: state_path.read_bytes()[1:] == b"d" * CLONE_COUNT)
