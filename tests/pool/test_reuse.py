"""The cache across forks, and the helper process through which a clone shares pages with it."""

import contextlib
import os
import signal
from pathlib import Path

from local_pool import wait_until
from scripted_fork import ScriptedFork

IMAGE_MIB = 128


def finish_fork(fork):
    """Makes the only clone read its image and exit, and returns its paging summary."""
    fork.post_command(1, "verify 0 /")
    assert fork.join_clones() == 1
    assert fork.call_parent("read 1") == (6, "intact")
    wait_until(lambda: all(host["clone_count"] == 0 for host in fork.pool.read_json("hosts")))
    return fork.get_member(1)["paging"]


def list_descendants(pid):
    pids = []
    for children_path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):  # The thread has ended.
            for child_pid in children_path.read_text().split():
                pids += [int(child_pid), *list_descendants(child_pid)]
    return pids


def find_splice_helper(pool):
    pids = list_descendants(pool.get_daemon_pid("host1"))
    (pid,) = [pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "ff-splice\n"]
    return pid


def test_clone_that_exits_right_after_delivery_leaves_its_host_warm(create_pool):
    pool = create_pool(2, settings={"standby": False})
    assert finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))["reused_bytes"] == 0
    paging = finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))
    assert paging["reused_bytes"] >= 0.95 * (IMAGE_MIB << 20)


def test_splice_helper_is_confined_and_a_clone_survives_its_death(create_pool):
    pool = create_pool(2, settings={"standby": False})
    fork = ScriptedFork(pool, 1, max_attempts=1, image_mib=IMAGE_MIB)
    pid = find_splice_helper(pool)
    assert "Seccomp:\t2\n" in Path(f"/proc/{pid}/status").read_text()
    assert sorted(os.listdir(f"/proc/{pid}/fd")) == ["0", "1"]
    os.kill(pid, signal.SIGKILL)
    assert finish_fork(fork)["received_bytes"] >= IMAGE_MIB << 20


def test_splice_helper_ends_when_the_clone_executes_another_program(create_pool):
    pool = create_pool(2, settings={"standby": False})
    fork = ScriptedFork(pool, 1, image_mib=IMAGE_MIB)
    pid = find_splice_helper(pool)
    fork.post_command(1, "exec 0")
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert fork.get_member(1)["state"] == "running"
