"""The cache across forks, and the helper process through which a clone shares pages with it."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from local_pool import BUILD_DIRECTORY, get_guest_path, wait_until
from scripted_fork import LONG_TIMEOUT_MS, ScriptedFork

GUEST_UID = 54321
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


def read_process_status(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {line.split(":")[0]: line.split()[1:] for line in lines}


def test_clone_that_exits_right_after_delivery_leaves_its_host_warm(create_pool):
    pool = create_pool(2, settings={"standby": False})
    assert finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))["reused_bytes"] == 0
    paging = finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))
    assert paging["reused_bytes"] >= 0.95 * (IMAGE_MIB << 20)


def test_splice_helper_is_confined_and_has_the_credentials_of_the_guest(create_pool):
    pool = create_pool(2, settings={"standby": False})
    # The user may have no access to the build directory.
    shutil.copy(BUILD_DIRECTORY / "lib" / "libflockfork.so.0", pool.directory)
    guest_path = shutil.copy(get_guest_path("scripted_member"), pool.directory)
    parent = pool.start_command(
        *("run", "--no-huge-pages", "--", "env", f"LD_LIBRARY_PATH={pool.directory}"),
        *("setpriv", f"--reuid={GUEST_UID}", f"--regid={GUEST_UID}", "--clear-groups"),
        *(guest_path, 1, 0, 0, LONG_TIMEOUT_MS, IMAGE_MIB),
    )
    assert parent.stdout.readline().startswith("1 ")
    pid = find_splice_helper(pool)
    status = read_process_status(pid)
    assert status["Uid"] == status["Gid"] == [str(GUEST_UID)] * 4
    assert status["CapPrm"] == status["CapEff"] == ["0" * 16] and status["Groups"] == []
    assert (status["NoNewPrivs"], status["Seccomp"]) == (["1"], ["2"])
    assert os.getpriority(os.PRIO_PROCESS, pid) == os.getpriority(os.PRIO_PROCESS, parent.pid)
    assert sorted(os.listdir(f"/proc/{pid}/fd")) == ["0", "1"]


def test_splice_helper_of_root_has_no_privilege_that_would_outlast_setuid(create_pool):
    pool = create_pool(2, settings={"standby": False})
    fork = ScriptedFork(pool, 1, image_mib=IMAGE_MIB)
    status = read_process_status(find_splice_helper(pool))
    assert "0" not in status["Uid"] + status["Gid"] and status["Groups"] == []
    assert status["CapPrm"] == status["CapBnd"] == ["0" * 16]
    assert len(set(status["Uid"][:3])) > 1  # No unprivileged process passes the ptrace check.
    finish_fork(fork)


def test_clone_survives_the_death_of_its_splice_helper(create_pool):
    pool = create_pool(2, settings={"standby": False})
    fork = ScriptedFork(pool, 1, max_attempts=1, image_mib=IMAGE_MIB)
    os.kill(find_splice_helper(pool), signal.SIGKILL)
    assert finish_fork(fork)["received_bytes"] >= IMAGE_MIB << 20


def test_splice_helper_ends_when_the_clone_executes_another_program(create_pool):
    pool = create_pool(2, settings={"standby": False})
    fork = ScriptedFork(pool, 1, image_mib=IMAGE_MIB)
    pid = find_splice_helper(pool)
    fork.post_command(1, "exec 0")
    wait_until(lambda: not Path(f"/proc/{pid}").exists())
    assert fork.get_member(1)["state"] == "running"
