"""A host's image across forks, and how a clone maps it."""

import contextlib
import re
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


def read_image_mappings(pool):
    """Returns the smaps entries with which the processes of host1 map an image file."""
    pids = list_descendants(pool.get_daemon_pid("host1"))
    smaps = "".join(Path(f"/proc/{pid}/smaps").read_text() for pid in pids)
    return re.findall(r"(?s)/flockfork-image \(deleted\)\n.*?VmFlags:[^\n]*", smaps)


def count_mapped_mib(pool, field):
    text = "".join(read_image_mappings(pool))
    return sum(map(int, re.findall(rf"\n{field}: +(\d+)", text))) >> 10


def test_clone_that_exits_right_after_delivery_leaves_its_host_warm(create_pool):
    pool = create_pool(2, settings={"standby": False})
    assert finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))["reused_bytes"] == 0
    paging = finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))
    assert paging["reused_bytes"] >= 0.95 * (IMAGE_MIB << 20)


def test_image_outlives_every_daemon_but_no_reboot(create_pool):
    pool = create_pool(2, settings={"standby": False})
    finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))
    for faults in (["restart"], ["kill-daemon", "restart"], ["kill", "restart"]):
        for fault in faults:
            pool.inject_fault("all", fault)
        paging = finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))
        assert paging["received_bytes"] < 0.01 * (IMAGE_MIB << 20), faults
    assert not (pool.get_data_directory("host1") / "image-cache").exists()
    pool.inject_fault("host1", "reboot")
    assert finish_fork(ScriptedFork(pool, 1, image_mib=IMAGE_MIB))["reused_bytes"] == 0


def assert_image_is_protected(pool):
    assert all("nh" in entry.splitlines()[-1].split() for entry in read_image_mappings(pool))
    assert all("sh" not in entry.splitlines()[-1].split() for entry in read_image_mappings(pool))
    for pid in list_descendants(pool.get_daemon_pid("host1")):
        targets = [str(path.readlink()) for path in Path(f"/proc/{pid}/fd").iterdir()]
        assert not any("flockfork-image" in target for target in targets)


def test_running_clone_gets_huge_pages_of_an_image_that_it_cannot_change(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1, image_mib=IMAGE_MIB)
    # The clone's host is also the standby, and so fetches every page.
    wait_until(lambda: count_mapped_mib(pool, "Rss") >= 0.95 * IMAGE_MIB)
    assert_image_is_protected(pool)
    # Only blocks that are complete when a process starts are mapped as huge pages.
    fork.post_command(1, "exit 9")
    wait_until(lambda: fork.get_member(1)["attempt"] == 2)
    wait_until(lambda: count_mapped_mib(pool, "ShmemPmdMapped") >= 0.95 * IMAGE_MIB)
    assert_image_is_protected(pool)
    finish_fork(fork)
