"""An expected failure for the README's known issue of a restore of etcd."""

import sys

import pytest
from local_pool import wait_until
from operations.stored_data import back_up_etcd, restore_etcd

PROGRAM = """
import os, sys, time
def wait_for_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)
wait_for_file("backup.db")
reads = open(sys.argv[1]).read()
wait_for_file("restored")
print(reads, end="")
"""


class KnownBugError(Exception):
    pass


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="see the known issues in README.md")
def test_attached_job_whose_fork_is_not_in_the_backup_continues(create_pool, tmp_path):
    pool = create_pool(2)
    (tmp_path / "reads.fa").write_text(">read\nACGT\n")
    options = ["--clones=1", "--allow-split-dependence", "--input=reads.fa", "--output=output.fa"]
    program = [sys.executable, "-c", PROGRAM, "{}"]
    job = pool.start_command("map", *options, "--", *program, cwd=tmp_path)
    wait_until(lambda: pool.read_json("jobs"))
    back_up_etcd(pool, tmp_path / "backup.db")
    wait_until(lambda: pool.read_json("jobs")[0]["state"] == "running")
    pool.inject_fault("all", "kill-daemon")
    restore_etcd(pool, tmp_path / "backup.db")
    (tmp_path / "restored").touch()
    errors = job.communicate(timeout=120)[1]
    if "does not exist or has been removed" in errors:
        raise KnownBugError(errors)
    assert (tmp_path / "output.fa").read_text() == ">read\nACGT\n"
