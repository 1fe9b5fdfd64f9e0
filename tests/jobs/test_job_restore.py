"""Attached jobs across a restore of etcd."""

import signal
import sys

import pytest
from local_pool import wait_until
from operations.stored_data import back_up_etcd, restore_etcd

PROGRAM = """
import os, sys, time
def wait_for_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
wait_for_file("loaded")
reads = open(sys.argv[1]).read()
wait_for_file("restored")
print(reads, end="")
"""


@pytest.mark.parametrize("is_removed", [False, True], ids=["newer_fork", "removed_fork"])
def test_restore_ends_an_attached_job_only_if_its_fork_was_removed(
    create_pool, tmp_path, is_removed
):
    pool = create_pool(2)
    (tmp_path / "reads.fa").write_text(">read\nACGT\n")
    options = ["--clones=1", "--allow-split-dependence", "--input=reads.fa", "--output=-"]
    program = [sys.executable, "-c", PROGRAM, "{}"]
    job = pool.start_command("map", *options, "--", *program, cwd=tmp_path)
    wait_until(lambda: pool.read_json("jobs"))
    if not is_removed:
        back_up_etcd(pool, tmp_path / "backup.db")
    (tmp_path / "loaded").touch()
    wait_until(lambda: pool.read_json("jobs")[0]["state"] == "running")
    if is_removed:
        job.send_signal(signal.SIGSTOP)
        pool.run_command("remove", pool.read_json("jobs")[0]["fork_id"])
        back_up_etcd(pool, tmp_path / "backup.db")
    pool.inject_fault("all", "kill-daemon")
    restore_etcd(pool, tmp_path / "backup.db")
    (tmp_path / "restored").touch()
    job.send_signal(signal.SIGCONT)
    output, errors = job.communicate(timeout=120)
    assert (job.returncode, output) == ((1, "") if is_removed else (0, ">read\nACGT\n")), errors
