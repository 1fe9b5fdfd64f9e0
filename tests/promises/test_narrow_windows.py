"""Faults right before and after a job's first fork, which random episodes rarely hit."""

import time

import pytest
from local_pool import get_guest_path, wait_until

READS = ">read\nACGT\n"
COMMAND = ("--", "sed", "", "{}")
MAP_ARGUMENTS = ("map", "--clones=1", "--fork-timeout-ms=60000", "--input=reads.fa", "--output=-")


@pytest.fixture
def gate_path(tmp_path):
    (tmp_path / "reads.fa").write_text(READS)
    return tmp_path / "gate"


def start_gated_command(pool, variable, gate_path, *arguments):
    variables = {"LD_PRELOAD": str(get_guest_path("libfork_gate.so")), variable: str(gate_path)}
    return pool.start_command(*arguments, cwd=gate_path.parent, env=pool.environment | variables)


def assert_job_succeeds(job):
    output, errors = job.communicate(timeout=120)
    assert (job.returncode, output) == (0, READS), errors


@pytest.mark.parametrize(
    "hosts, fault, repair, fault_seconds",
    # The daemon's reads of etcd have a timeout of 3 s.
    [("host0", "kill-daemon", "restart", 0), ("store0,store1", "pause", "resume", 4)],
)
def test_job_survives_a_fault_right_after_its_fork(
    create_pool, gate_path, hosts, fault, repair, fault_seconds
):
    pool = create_pool(2)
    job = start_gated_command(pool, "AFTER_FORK_GATE", gate_path, *MAP_ARGUMENTS, *COMMAND)
    wait_until(gate_path.exists)
    pool.inject_fault(hosts, fault)
    gate_path.rmdir()
    time.sleep(fault_seconds)
    pool.inject_fault(hosts, repair)
    assert_job_succeeds(job)


def test_resident_parent_waits_for_the_new_lease_of_the_submitting_host(create_pool, gate_path):
    pool = create_pool(3)
    parent = start_gated_command(pool, "BEFORE_FORK_GATE", gate_path, "serve", "name", *COMMAND)
    assert parent.stdout.readline() == "ready\n"
    job = pool.start_command(*MAP_ARGUMENTS, "--parent=name", "--host=host1", cwd=gate_path.parent)
    wait_until(gate_path.exists)
    pool.add_input_rules("host1", "tcp sport 2379 drop")
    wait_until(lambda: pool.read_json("hosts")[1]["state"] == "down")
    gate_path.rmdir()
    time.sleep(0.5)
    pool.delete_input_rules("host1")
    assert_job_succeeds(job)
