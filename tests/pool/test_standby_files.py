"""A complete standby serves all of each file that the parent had open."""

import os
import sys
import time

import pytest
from local_pool import wait_until

# The standby holds no part of a file in memory that lies before the offset.
PARENT = """
import hashlib, os, sys, time
import flockfork

path, gate_path, mode = sys.argv[1:]
file = open(path, "rb", buffering=0)
digest = hashlib.sha256(file.read()).digest()
if mode == "copied":
    os.unlink(path)
cluster = flockfork.fork(1, timeout=120)
if not cluster.is_clone:
    print(cluster.fork_id)
    sys.exit()
while not os.path.exists(gate_path):
    time.sleep(0.05)
file.seek(0)
assert hashlib.sha256(file.read()).digest() == digest
"""


def fork_with_open_file(pool, directory, mode):
    path = directory / "input"
    path.write_bytes(os.urandom((40 << 20) + 123))
    wait_until(lambda: time.time() > path.stat().st_ctime + 0.1)  # A newer file is never reopened.
    command = [sys.executable, "-c", PARENT, path, directory / "gate", mode]
    return pool.run_command("run", "--", *command).stdout.strip()


@pytest.mark.parametrize("host_count, mode", [(2, "copied"), (4, "copied"), (4, "reopened")])
def test_clone_reads_a_file_after_the_loss_of_the_parent_host(
    create_pool, tmp_path, host_count, mode
):
    pool = create_pool(host_count, settings={"cache.limit_mib": 8, "source_timeout_seconds": 20})
    fork_id = fork_with_open_file(pool, tmp_path, mode)
    wait_until(lambda: len(pool.read_json("inspect", fork_id)["memory_servers"]) == 2)
    lost_hosts = ["host0"]
    if mode == "reopened":  # The next attempt cannot reopen the file.
        (tmp_path / "input").unlink()
        lost_hosts.append(pool.read_json("inspect", fork_id)["members"][-1]["host"])
    pool.inject_fault(",".join(lost_hosts), "kill")
    (tmp_path / "gate").touch()
    pool.run_command("wait", fork_id)
    assert pool.read_json("inspect", fork_id)["members"][-1]["attempt"] == len(lost_hosts)


def test_standby_without_disk_space_for_a_file_is_incomplete(create_pool, tmp_path):
    pool = create_pool(2, disk_mib=64)
    fork_id = fork_with_open_file(pool, tmp_path, "copied")
    wait_until(lambda: "the standby stays incomplete" in pool.read_daemon_log("host1"))
    assert pool.read_json("inspect", fork_id)["filling_standbys"] == ["host1"]
    (tmp_path / "gate").touch()
    pool.run_command("wait", fork_id)
