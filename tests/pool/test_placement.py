"""Stated cores and memory, clone hosts, and the images of a resident parent's jobs."""

import contextlib
import sys
from pathlib import Path

import pytest
from local_pool import wait_until

INDEX_MIB = 128
# A task reads the whole index, and waits for as long as the file that its read names exists.
SCRIPT = f"""
import os, sys, time, zlib
index = os.urandom({INDEX_MIB} << 20)
checksum = zlib.crc32(index)
for name in open(sys.argv[1]).read().split()[::4]:
    assert zlib.crc32(index) == checksum
    while os.path.exists(name[1:]):
        time.sleep(0.02)
    print("intact")
"""
NESTED_SCRIPT = """
import os, flockfork
with flockfork.fork(1, timeout=60) as outer:
    if outer.is_clone:
        del os.environ["FLOCKFORK_CLONE_HOSTS"]
        with flockfork.fork(3, min_clone_count=1, timeout=60) as inner:
            pass
        outer.commit_result(inner.fork_id.encode())
print(outer.read_result(1).decode(), end="")
"""


@pytest.fixture(scope="module")
def pool(create_module_pool):
    """Each host has room for one image of the resident parent, and not for two."""
    pool = create_module_pool(4, settings={"core_count": 4, "memory_limit_mib": 300})
    parent = pool.start_command("serve", "index", "--", sys.executable, "-c", SCRIPT, "{}")
    assert parent.stdout.readline() == "ready\n"
    return pool


class Job:
    """A job of one clone on `host` that runs until finish_job."""

    def __init__(self, pool, gate_path, host, *options):
        self.pool = pool
        self.gate_path = gate_path
        gate_path.touch()
        input_path = gate_path.with_suffix(".fq")
        input_path.write_text(f"@{gate_path}\nA\n+\nI\n")
        known_ids = self.list_fork_ids()
        self.process = pool.start_command(
            "map", "--parent=index", "--clones=1", f"--clone-hosts={host}", f"--input={input_path}",
            "--output=-", "--allow-split-dependence", "--fork-timeout-ms=60000", *options,
        )
        (self.fork_id,) = wait_until(lambda: self.list_fork_ids() - known_ids)

    def list_fork_ids(self):
        return {fork["fork_id"] for fork in self.pool.read_json("forks")}

    def inspect_fork(self):
        return self.pool.read_json("inspect", self.fork_id)

    def wait_for_phase(self, phase):
        wait_until(lambda: self.inspect_fork()["phase"] == phase)
        return self

    def finish_job(self):
        self.gate_path.unlink()
        stdout, stderr = self.process.communicate(timeout=120)
        assert stdout == "intact\n", stderr
        return self.wait_for_phase("finished")


@pytest.mark.parametrize("option", ["--cores=2", "--memory-mib=30"])
def test_two_jobs_share_a_host_and_its_image_and_the_third_waits(pool, tmp_path, option):
    Job(pool, tmp_path / "cold", "host1").finish_job()
    jobs = [
        Job(pool, tmp_path / str(index), "host1", option).wait_for_phase(phase)
        for index, phase in enumerate(["committed", "committed", "queued"])
    ]
    for job in jobs:
        job.finish_job()


def test_job_that_no_host_can_hold_fails_at_once(pool, tmp_path):
    (tmp_path / "reads.fq").write_text("@read\nA\n+\nI\n")
    job = pool.start_command(
        "map", "--parent=index", "--clones=1", "--cores=5", "--input=reads.fq", "--output=-",
        cwd=tmp_path,
    )
    assert "5 needed, 4 of core_count=4" in job.communicate(timeout=120)[1]


def list_image_inodes(pool, host):
    inodes = set()
    for path in Path(f"/proc/{pool.get_daemon_pid(host)}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The descriptor has been closed.
            if "flockfork-image" in str(path.readlink()):
                inodes.add(path.stat().st_ino)
    return inodes


def test_host_that_has_missed_many_forks_takes_over_its_image_file(pool, tmp_path):
    Job(pool, tmp_path / "gate", "host2").finish_job()
    (inode,) = list_image_inodes(pool, "host2")
    for host in [*["host3"] * 10, "host2"]:
        Job(pool, tmp_path / "gate", host).finish_job()
    assert list_image_inodes(pool, "host2") == {inode}


def test_nested_fork_stays_within_the_enclosing_clone_hosts(pool):
    environment = pool.environment | {"FLOCKFORK_CLONE_HOSTS": "host1,host3"}
    run = pool.run_command("run", "--", sys.executable, "-c", NESTED_SCRIPT, env=environment)
    clones = pool.read_json("inspect", run.stdout)["members"]
    assert [clone["host"] for clone in clones] in (["host1"], ["host3"])
