"""How the daemon identifies a guest process and learns how it ended. Both depend on the kernel."""

import os
import signal

import pytest
from local_pool import wait_until


def read_parent_outcome(pool, fork_id):
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
    return pool.run_command("logs", fork_id).stdout


@pytest.mark.emulated
@pytest.mark.parametrize("uid", [0, 54321])
def test_connection_of_an_exited_process_is_not_that_of_a_member_with_its_pid(shared_pool, uid):
    shared_pool.run_guest("stale_connection", uid)


@pytest.mark.emulated
def test_process_with_the_pid_and_user_of_an_exited_parent_is_not_that_parent(shared_pool):
    guest = shared_pool.start_guest("reused_parent_pid")
    assert guest.wait(timeout=120) == 0, guest.stderr.read()
    assert guest.stdout.readline() == "refused\n"


@pytest.mark.emulated
@pytest.mark.parametrize(
    ("ending", "expected"),
    [("0", "succeeded"), ("3", "failed exited with status 3"), ("crash_at_exit", "failed")],
)
def test_parent_that_exits_with_an_open_handle_has_its_exit_status(shared_pool, ending, expected):
    parent = shared_pool.start_guest("parent_exit", ending)
    fork_id = parent.communicate("\n", timeout=120)[0].strip()
    assert expected in read_parent_outcome(shared_pool, fork_id)


@pytest.mark.emulated
def test_parent_that_is_reaped_before_its_daemon_runs_has_its_exit_status(create_pool):
    pool = create_pool(2)
    parents = [pool.start_guest("parent_exit", ending) for ending in ("crash", "_exit", "execve")]
    fork_ids = [parent.stdout.readline().strip() for parent in parents]

    def has_started(fork_id):
        return "started" in pool.run_command("logs", fork_id, check=False).stdout

    wait_until(lambda: all(map(has_started, fork_ids)))
    daemon_pid = pool.get_daemon_pid("host0")
    os.kill(daemon_pid, signal.SIGSTOP)
    for parent in parents:
        parent.communicate("\n", timeout=120)
    os.kill(daemon_pid, signal.SIGCONT)
    for fork_id, expected in zip(fork_ids, ["failed", "succeeded", "succeeded"]):
        assert expected in read_parent_outcome(pool, fork_id)
