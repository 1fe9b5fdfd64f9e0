"""Forks inside Slurm allocations, on a pool with slurm.require_allocation."""

import os
import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from local_pool import BUILD_DIRECTORY, FLOCKFORK_PATH, wait_until
from slurm_cluster import SlurmCluster

# gpu01 runs no flockforkd, and host3 has a domain in the pool.
NODES = {f"host{index}": f"host{index}" for index in range(5)} | {"gpu01": "store1"}
QUALIFIED_NAME = "host3.cluster.test"
READS = "".join(f"@read{index}\nACGT\n+\nIIII\n" for index in range(100))
FORK_SCRIPT = """
import os, sys, time, flockfork
with flockfork.fork(int(sys.argv[1]), timeout=60) as cluster:
    print(cluster.fork_id, flush=True)
    while cluster.is_clone and os.path.exists("gate"):
        time.sleep(0.05)
"""
FORK_COMMAND = [sys.executable, "-c", FORK_SCRIPT]
MAP_ARGUMENTS = ["map", "--input=reads.fq", "--output=-", "--fork-timeout-ms=60000"]


@pytest.fixture(scope="module")
def cluster(run_pool):
    with tempfile.TemporaryDirectory() as name, pytest.MonkeyPatch.context() as patch:
        os.chmod(name, 0o755)
        patch.setenv("SLURM_CONF", f"{name}/slurm.conf")
        with run_pool(5, settings={"slurm.require_allocation": True}) as pool:
            path = pool.directory / "host3" / "flockforkd.toml"
            setting = f'host_name = "{QUALIFIED_NAME}"'
            path.write_text(re.sub("host_name = .*", setting, path.read_text()))
            pool.inject_fault("host3", "restart")
            yield SlurmCluster(pool, Path(name), NODES)


@pytest.fixture
def slurm(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("reads.fq").write_text(READS)
    yield cluster
    cluster.cancel_jobs()


def get_clone_hosts(pool):
    """Returns the hosts of the newest fork's clones."""
    fork_id = max(row["fork_id"] for row in pool.read_json("forks"))
    return {member["host"] for member in pool.read_json("inspect", fork_id)["members"]}


def find_running_clones(pool):
    fork_ids = [row["fork_id"] for row in pool.read_json("forks") if row["state"] == "running"]
    return fork_ids and pool.read_json("inspect", max(fork_ids))["members"]


def start_gated_fork(pool):
    """The parent is outside the allocation, so Slurm does not end it."""
    Path("gate").touch()
    parent = pool.start_command("run", "--clone-hosts=host[1-2]", "--", *FORK_COMMAND, 2)
    assert parent.stdout.readline(), parent.communicate()
    return parent


def test_clone_hosts_default_to_the_allocation(slurm):
    parent = slurm.pool.start_command("serve", "copy", "--", "cat", "{}")
    assert parent.stdout.readline() == "ready\n"
    map_command = [FLOCKFORK_PATH, *MAP_ARGUMENTS, "--clones=1"]
    for nodes, command, expected_hosts in [
        ("host[1,3-4],gpu01", [*FORK_COMMAND, 2], {QUALIFIED_NAME, "host4"}),
        ("host[1-2]", [FLOCKFORK_PATH, "run", "--", *FORK_COMMAND, 1], {"host2"}),
        ("host[1,4]", [*map_command, "--", "cat", "{}"], {"host4"}),
        ("host1", [*map_command, "--parent=copy"], {"host1"}),
    ]:
        slurm.run_client("salloc", "-w", nodes, "srun", "-N1", "-whost1", *command)
        assert get_clone_hosts(slurm.pool) == expected_hosts


def test_heterogeneous_batch_job_uses_all_components(slurm):
    Path("fork.py").write_text(FORK_SCRIPT)
    Path("job.sh").write_text(f"#!/bin/sh\n{sys.executable} fork.py 2\n")
    slurm.run_client("sbatch", "--wait", "-whost[1-2]", ":", "-whost4", "job.sh")
    assert get_clone_hosts(slurm.pool) == {"host2", "host4"}


def test_small_allocation_is_refused_before_the_program_starts(slurm):
    for nodes, arguments, expected_error in [
        ("host1", ["run"], "a host besides the parent's, but the Slurm allocation host1 has 0"),
        ("host[1-2]", [*MAP_ARGUMENTS, "--clones=2"], "the Slurm allocation host[1-2] has 1"),
    ]:
        command = [FLOCKFORK_PATH, *arguments, "--", "touch", "started", "{}"]
        result = slurm.run_client("salloc", "-w", nodes, "srun", "-N1", *command, check=False)
        assert result.returncode == 1 and expected_error in result.stderr
        assert not Path("started").exists()
    result = slurm.run_client("srun", "-whost1", *FORK_COMMAND, 1, check=False)
    assert "TooFewHostsError" in result.stderr and "Slurm allocation" in result.stderr


def test_allocation_of_another_user_admits_no_clone(slurm):
    job_id = slurm.allocate_nodes("host[1-2]", "--uid=nobody", "--gid=nogroup")
    variables = {"SLURM_JOB_ID": job_id, "SLURM_JOB_NODELIST": "host[1-2]"}
    arguments = [*MAP_ARGUMENTS, "--clones=2", "--", "cat", "{}"]
    options = {"env": slurm.pool.environment | variables, "cwd": slurm.directory}
    shutil.copy("reads.fq", slurm.directory)
    result = slurm.pool.run_command(*arguments, check=False, **options)
    assert result.returncode == 1 and "raise" not in result.stderr
    assert "no Slurm allocation: user 0 has no running job on host" in result.stderr

    shutil.copytree(BUILD_DIRECTORY / "lib", slurm.directory / "lib")
    (slurm.directory / "bin").mkdir()
    options["executable"] = shutil.copy(FLOCKFORK_PATH, slurm.directory / "bin")
    result = slurm.pool.run_command(*arguments, user="nobody", group="nogroup", **options)
    assert result.stdout == READS
    # slurmctld was asked for the jobs of that user, not for all jobs.
    assert "REQUEST_JOB_USER_INFO" in slurm.run_client("sdiag").stdout

    slurm.cancel_jobs()
    unnamed_uid = 54321
    identity = [f"--reuid={unnamed_uid}", f"--regid={unnamed_uid}", "--clear-groups"]
    slurm.run_client("setpriv", *identity, "salloc", "--no-shell", "--chdir=/", "-w", "host[1-2]")
    result = slurm.pool.run_command(*arguments, user=unnamed_uid, group=unnamed_uid, **options)
    assert result.stdout == READS


@pytest.mark.parametrize("cause", ["cancellation", "completion", "time limit"])
def test_end_of_the_allocation_kills_clones(slurm, cause):
    script = f"until [ -e {Path.cwd()}/complete ]; do sleep 0.1; done"
    job_id = slurm.allocate_nodes("host[1-2]", "--time=10", script=script)
    parent = start_gated_fork(slurm.pool)
    commands = {
        "cancellation": ["scancel", job_id],
        "completion": ["touch", "complete"],
        "time limit": ["scontrol", "update", f"JobId={job_id}", "EndTime=now+2"],
    }
    slurm.run_client(*commands[cause])
    assert "failed: no Slurm allocation" in parent.communicate(timeout=120)[1]


def test_job_outside_of_a_cancelled_allocation_fails_with_the_reason(slurm):
    slurm.allocate_nodes("host[1-2]")
    script = "import sys, time; open(sys.argv[1]).read() and time.sleep(600)"
    options = ["--clones=2", "--clone-hosts=host[1-2]", "--allow-split-dependence"]
    program = [sys.executable, "-c", script, "{}"]
    job = slurm.pool.start_command(*MAP_ARGUMENTS, *options, "--", *program)
    wait_until(lambda: find_running_clones(slurm.pool))
    slurm.cancel_jobs()
    assert "no Slurm allocation" in job.communicate(timeout=120)[1] and job.returncode == 1


def test_outage_refuses_new_clones_and_keeps_running_ones(slurm):
    pool = slurm.pool
    slurm.allocate_nodes("host[1-2]")
    parent = start_gated_fork(pool)
    slurm.stop_controller()
    try:
        for host in ("host1", "host2"):
            wait_until(lambda: "cannot query Slurm" in pool.read_daemon_log(host))
        command = [sys.executable, "-c", "import flockfork; flockfork.fork(1, timeout=7)"]
        result = pool.run_command("run", "--clone-hosts=host1", "--", *command, check=False)
        assert "host1: cannot query Slurm" in result.stderr
        command[-1] = "import flockfork; flockfork.fork(1, timeout=3)"  # Below MessageTimeout.
        arguments = ["run", "--clone-hosts=host2", "--", *command]
        wait_until(lambda: "cannot query Slurm" in pool.run_command(*arguments, check=False).stderr)
        Path("gate").unlink()
        assert parent.wait(timeout=60) == 0
    finally:
        slurm.start_controller()


def test_doctor_checks_the_node_name(slurm):
    directory = slurm.pool.directory / "host3"
    settings = (directory / "flockforkd.toml").read_text()
    for name, expected_verdict in [(QUALIFIED_NAME, "ok      "), ("unknown", "FAILED  ")]:
        (directory / "doctor.toml").write_text(settings.replace(QUALIFIED_NAME, name))
        command = [FLOCKFORK_PATH, "doctor", "--config", directory / "doctor.toml"]
        output = slurm.run_client(*command, check=False).stdout
        assert f"{expected_verdict} Slurm node {name}" in output
