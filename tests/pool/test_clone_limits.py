"""The cgroups of clones, under the shipped systemd units."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest
from local_pool import FLOCKFORK_PATH, LocalPool, wait_until
from systemd_pool import WORKER_CGROUP, SystemdPool, read_cpu_us, run_program

pytestmark = [pytest.mark.emulated_only, pytest.mark.emulated_systemd]

MEMORY_LIMIT_MIB = 512
FIRST_UID, SECOND_UID = 1001, 1002
CLONES_CGROUP = WORKER_CGROUP / "clones"


@pytest.fixture(scope="module")
def systemd_pool():
    return SystemdPool(MEMORY_LIMIT_MIB)


@pytest.fixture
def pool(systemd_pool):
    """Also checks that the daemon survives the test, and that no cgroup of a clone remains."""
    daemon_pid = systemd_pool.get_worker_pid()
    yield systemd_pool
    print(systemd_pool.read_daemon_log("worker"))
    for fork in systemd_pool.read_json("forks"):
        if fork["state"] == "running":
            systemd_pool.run_command("kill", fork["fork_id"])
    wait_until(lambda: not list(CLONES_CGROUP.glob("user-*")))
    assert systemd_pool.get_worker_pid() == daemon_pid


def find_cgroup(fork_id):
    [cgroup] = CLONES_CGROUP.glob(f"user-*/{fork_id}.*")
    return cgroup


def wait_for_value(fork_id, file_name, min_value):
    path = find_cgroup(fork_id) / file_name
    wait_until(lambda: int(path.read_text()) >= min_value)


def start_memory_holder(pool, uid, size_mib, *arguments):
    _, fork_id = pool.start_consumer(uid, "hold", size_mib, *arguments)
    wait_for_value(fork_id, "memory.current", size_mib << 20)
    return fork_id


def test_doctor_and_log_say_whether_limits_are_on(pool):
    def run_doctor(host):
        return pool.run_command("doctor", "--config", pool.get_config_path(host)).stdout

    assert "ok       clone limits\n" in run_doctor("worker")
    assert f"clone limits are on in {WORKER_CGROUP}\n" in pool.read_daemon_log("worker")
    submitter_cgroup = WORKER_CGROUP.with_name("submitter.service")
    message = f"limits are off: the cgroup {submitter_cgroup} is not delegated\n"
    assert message in run_doctor("submitter") and message in pool.read_daemon_log("submitter")
    assert not any(path.is_dir() for path in submitter_cgroup.iterdir())


def test_cpu_is_shared_by_user_and_then_by_stated_cores(pool):
    cases = [(FIRST_UID, 190, 0), (SECOND_UID, 1, 1), (SECOND_UID, 1, 3)]
    fork_ids = [
        pool.start_consumer(uid, "spin", process_count, 0, 0, core_count)[1]
        for uid, process_count, core_count in cases
    ]
    wait_for_value(fork_ids[0], "pids.current", 190)

    def read_cpu_times():
        return [read_cpu_us(find_cgroup(fork_id)) for fork_id in fork_ids]

    start_times = read_cpu_times()
    time.sleep(1)
    used_times = [end - start for start, end in zip(start_times, read_cpu_times())]
    shares = [used_time / sum(used_times) for used_time in used_times]
    assert shares == pytest.approx([1 / 2, 1 / 8, 3 / 8], abs=0.05)


@pytest.mark.parametrize(
    ("mode", "amount"), [("call", 4), ("claim", 4), ("start-processes", 10**6)]
)
def test_calls_of_a_clone_leave_another_user_its_cpu_share(pool, mode, amount):
    _, caller_id = pool.start_consumer(FIRST_UID, mode, amount)
    _, spinner_id = pool.start_consumer(SECOND_UID, "spin", 1)
    cgroups = [find_cgroup(spinner_id), WORKER_CGROUP]
    time.sleep(0.5)  # Exceeds the burst that an account allows.
    start_times = [read_cpu_us(cgroup) for cgroup in cgroups]
    time.sleep(1.5)
    spinner_us, total_us = (read_cpu_us(path) - start for path, start in zip(cgroups, start_times))
    assert pool.inspect_clone(caller_id)["state"] == "running"
    assert spinner_us / total_us > 0.42


def test_stated_memory_is_a_limit_that_excludes_the_image(pool):
    clone = pool.run_consumer(FIRST_UID, "compute", 1, 64, 128)
    assert clone["state"] == "succeeded"
    assert 32 << 20 <= clone["peak_memory_bytes"] < 48 << 20 and clone["cpu_seconds"] > 0
    clone = pool.run_consumer(FIRST_UID, "allocate", 8, 64)
    expected_reason = "out of memory: the clone exceeded the 64 MiB that its job has stated"
    assert (clone["state"], clone["failure_reason"]) == ("failed", expected_reason)


def test_copy_of_an_unlinked_file_counts_against_the_stated_memory(pool):
    clone = pool.run_consumer(FIRST_UID, "unlinked-file", 16, 64)
    assert clone["state"] == "succeeded" and clone["peak_memory_bytes"] >= 16 << 20


@pytest.mark.parametrize("mode", ["allocate", "fork"])
def test_unbounded_memory_ends_only_that_clone(pool, mode):
    # With its image, this process is larger than any of the other clone.
    holder_id = start_memory_holder(pool, SECOND_UID, 100, 0, 200)
    clone = pool.run_consumer(FIRST_UID, mode, 8)
    assert clone["failure_reason"].startswith("out of memory: at ")
    assert clone["peak_memory_bytes"] < (MEMORY_LIMIT_MIB - 300) << 20
    assert pool.inspect_clone(holder_id)["state"] == "running"


def test_largest_clone_without_a_statement_gives_way(pool):
    large_id = start_memory_holder(pool, FIRST_UID, 400)
    small_id = start_memory_holder(pool, SECOND_UID, 200)
    reason = wait_until(lambda: pool.inspect_clone(large_id)["failure_reason"])
    assert "exceeded its share of the host" in reason
    assert pool.inspect_clone(small_id)["state"] == "running"
    assert int((CLONES_CGROUP / "memory.peak").read_text()) <= MEMORY_LIMIT_MIB << 20


def test_unbounded_forks_leave_processes_to_others(pool):
    _, fork_id = pool.start_consumer(FIRST_UID, "fork", 0)
    cgroup = find_cgroup(fork_id)
    wait_until(lambda: (cgroup / "pids.events").read_text() != "max 0\n")
    for uid in (FIRST_UID, SECOND_UID):
        assert pool.run_consumer(uid, "three-processes", 1)["state"] == "succeeded"


PYTHON_MEMORY_SCRIPT = """
import flockfork, os, time
def run_item(index):
    with open(f"start.{index}", "a") as log:
        log.write("x")
    while index == 0 and (not os.path.exists("start.1") or os.path.getsize("start.1") < 2):
        time.sleep(0.05)
    return index and b"x" * (400 << 20)
def allocate_beside_sibling(index):
    open(f"pid.{index}", "a").write(f"{os.getpid()} ")
    data = b"x" * (40 << 20)
    other_path = f"pid.{1 - index}"
    while not (os.path.exists(other_path) and (pids := open(other_path).read().split())):
        time.sleep(0.05)
    while not os.path.exists("killed") and os.path.exists(f"/proc/{pids[0]}"):
        time.sleep(0.05)
    os.makedirs("killed", exist_ok=True)
    return len(data) >> 20
keywords = dict(clone_count=1, timeout=60, memory_mib=80)
try:
    flockfork.map(run_item, range(2), max_attempts=2, processes_per_clone=2, **keywords)
except flockfork.CloneFailedError as error:
    print(error, os.path.getsize("start.0"))
print(*flockfork.map(allocate_beside_sibling, range(2), max_attempts=1, core_count=2, **keywords))
"""


def test_python_item_that_lacks_memory_fails_alone(pool, tmp_path):
    command = ("run", "--", sys.executable, "-c", PYTHON_MEMORY_SCRIPT)
    failure, sizes = pool.run_command(*command, cwd=tmp_path).stdout.splitlines()
    assert "item 1 failed" in failure and "exceeded the 80 MiB" in failure
    assert failure.endswith(" 1") and sizes == "40 40"


def test_task_process_fails_alone(pool):
    parent, fork_id = pool.start_consumer(FIRST_UID, "large-process", 100, 64)
    assert parent.wait(120) == 0
    assert "exceeded the 64 MiB" in pool.run_command("logs", fork_id).stdout


def test_map_names_the_memory_limit_of_a_task(pool, tmp_path):
    (tmp_path / "reads.fq").write_text("@read\nACGT\n+\nIIII\n")
    options = ["--clones", 1, "--input", "reads.fq", "--output", "out.txt", "--memory-mib", 64]
    command = ["perl", "-e", 'open INPUT, shift; <INPUT>; push @list, "x" x 1e6 while 1', "{}"]
    job = pool.run_command("map", *options, "--", *command, cwd=tmp_path, check=False)
    assert job.returncode == 1 and "out of memory: the clone exceeded the 64 MiB" in job.stderr


def test_daemon_has_limits_and_images_again_after_a_crash(systemd_pool):
    cgroup = find_cgroup(start_memory_holder(systemd_pool, FIRST_UID, 8))
    os.kill(systemd_pool.get_worker_pid(), signal.SIGKILL)
    wait_until(lambda: systemd_pool.read_daemon_log("worker").count(" is ready at ") == 2)
    assert not cgroup.exists()
    wait_until(lambda: "an earlier daemon's image" in systemd_pool.read_daemon_log("worker"))
    clone = systemd_pool.run_consumer(FIRST_UID, "allocate", 8, 32)
    assert "exceeded the 32 MiB" in clone["failure_reason"]


def test_local_pool_in_a_delegated_scope_has_limits_and_removes_leftovers():
    pool = LocalPool(Path("/tmp/local-pool"))
    scope_cgroup = WORKER_CGROUP.with_name("local-pool.scope")
    run_program(
        *("systemd-run", "--scope", "--unit=local-pool", "-pDelegate=yes"),
        *(f"--setenv=FLOCKFORK_POOL={pool.directory}", FLOCKFORK_PATH, "local", "up", "--hosts=2"),
    )
    assert "ok       clone limits\n" in pool.run_command("doctor").stdout
    fork_id = pool.start_guest("consume_resources", "hold", 8, 32).stdout.readline().strip()
    [cgroup] = scope_cgroup.glob(f"host1/clones/user-0/{fork_id}.*")
    assert int((cgroup / "memory.max").read_text()) == 32 << 20
    pool.inject_fault("host1", "kill-daemon")
    pool.inject_fault("host1", "restart")
    assert not cgroup.exists() and pool.read_daemon_log("host1").count("limits are on") == 2
    pool.stop_pool()
    wait_until(lambda: not scope_cgroup.exists())
