"""The state in which a task job ends, and the losses after which Python's map forks again."""

import base64
import contextlib
import errno
import json
import os
import re
import signal
import sys
import time

import pytest
from local_pool import wait_until
from test_elastic_jobs import create_job, finish_job, list_clones, occupy_hosts, start_python
from test_repeated_forks import list_snapshots

# Items from 2 on wait for the file "gate".
SCRIPT = """
import flockfork, os, sys, time
os.chdir(sys.argv[1])
def wait_for_gate(item):
    while item >= 2 and not os.path.exists("gate"):
        open("started", "w").close()
        time.sleep(0.05)
    return item
print(flockfork.map(wait_for_gate, range(4), {}))
"""
EXPECTED_OUTPUT = "[0, 1, 2, 3]\n"


@pytest.fixture
def pool(create_pool):
    return create_pool(3, settings={"max_clone_count": 1})


@pytest.mark.parametrize("arguments", ["2, min_clone_count=2", "2, timeout=60, max_attempts=1"])
def test_complete_job_succeeds_despite_a_failed_clone(pool, tmp_path, arguments):
    process = start_python(pool, SCRIPT.format(f"{arguments}, processes_per_clone=1"), tmp_path)
    wait_until((tmp_path / "started").exists)
    fork_id = pool.read_json("forks")[0]["fork_id"]
    pool.inject_fault("host1", "kill")
    wait_until(lambda: any(
        clone["attempt"] == 2 or clone["state"] == "failed" for clone in list_clones(pool, fork_id)
    ))
    (tmp_path / "gate").touch()
    pool.run_command("wait", fork_id)
    assert process.communicate()[0] == EXPECTED_OUTPUT
    assert "failed" in [clone["state"] for clone in list_clones(pool, fork_id)]
    assert pool.read_json("forks")[0]["state"] == "succeeded"


def test_job_with_a_cancelled_task_fails(pool):
    script = "import flockfork, os; flockfork.map(os._exit, [3], max_attempts=1)"
    assert "CloneFailedError" in start_python(pool, script).communicate()[1]
    fork_id = pool.read_json("forks")[0]["fork_id"]
    result = pool.run_command("wait", fork_id, check=False)
    assert result.returncode == 1 and "one of its tasks was cancelled" in result.stderr


def wait_for_finished_fork(pool, fork_id):
    """Returns the fork's state once all its clones have exited."""
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
    return pool.read_json("inspect", fork_id)["state"]


@pytest.mark.parametrize("ending", ["receipt", "exit"])
def test_owner_decides_a_fork_whose_clone_fails_after_the_last_task(shared_pool, ending):
    guest = shared_pool.start_guest("standalone_queue", "exit_before_receipt")
    fork_id = guest.stdout.readline().strip()
    assert wait_for_finished_fork(shared_pool, fork_id) == "running"
    guest.communicate("" if ending == "exit" else "\n")
    assert (guest.returncode == 0) == (ending == "receipt")
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == (ending == "exit")


def test_clone_that_fails_right_after_the_last_task_does_not_fail_the_job(shared_pool):
    for _ in range(10):
        fork_id = shared_pool.run_guest("standalone_queue", "fail_last").stdout.strip()
        shared_pool.run_command("wait", fork_id)


def test_final_state_stays_when_the_queue_completes_later(shared_pool):
    guest = shared_pool.start_guest("standalone_queue", "exit_before_receipt")
    fork_id = guest.stdout.readline().strip()
    shared_pool.run_command("kill", fork_id)
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == 1
    guest.communicate("\n")
    assert guest.returncode == 0
    time.sleep(1)  # The daemon handles the completion asynchronously.
    assert shared_pool.run_command("wait", fork_id, check=False).returncode == 1


def test_job_succeeds_although_its_host_is_cut_off_after_the_last_task(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("standalone_queue", "close")
    fork_id = guest.stdout.readline().strip()
    key = f"/flockfork/forks/{fork_id}/record"
    tasks_finished_field = b"\xd8\x04\x05"
    wait_until(lambda: tasks_finished_field in base64.b64decode(
        json.loads(pool.run_etcdctl("store0", "get", "--write-out=json", key))["kvs"][0]["value"]
    ))
    pool.inject_fault("host0", "isolate")
    guest.communicate("\n")
    assert guest.returncode == 0
    pool.inject_fault("host1", "kill-daemon")  # Otherwise the clone fails only after 20 s.
    pool.inject_fault("host1", "restart")
    wait_until(lambda: "ended by the janitor" in pool.read_daemon_log("host1"), timeout_seconds=120)
    pool.inject_fault("host0", "heal")
    wait_until(lambda: pool.run_command("inspect", fork_id, check=False).returncode == 0)
    pool.run_command("wait", fork_id)


def test_end_of_a_queue_spares_the_commit_of_an_exited_clone(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("standalone_queue", "slow_commit")
    assert guest.stdout.readline() == "started\n"
    pool.set_link("host1", link_mbit=3)
    assert guest.communicate("\n")[0] == "1\n"


def test_end_of_a_queue_kills_a_child_that_keeps_the_output_open(shared_pool):
    guest = shared_pool.start_guest("standalone_queue", "background_writer")
    assert guest.communicate("\n")[0] == "started\n0\n"


def test_queue_timeout_without_etcd_leaves_the_queue_to_another_fork(create_pool):
    pool = create_pool(2, settings={"max_clone_count": 1})
    guest = pool.start_guest("standalone_queue", "two_timeouts")
    assert guest.stdout.readline() == "queued\n"
    pool.inject_fault("store0,store1,store2", "pause")
    assert int(guest.stdout.readline()) == -errno.ETIMEDOUT
    pool.inject_fault("store0,store1,store2", "resume")
    guest.communicate("\n")
    assert guest.returncode == 0


@pytest.mark.parametrize("lost_hosts", ["host0", "all"])
def test_outcome_that_is_lost_with_its_daemon_is_unknown(pool, tmp_path, lost_hosts):
    job = create_job(tmp_path)
    job.clone_count = 1
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    fork_id = pool.read_json("forks")[0]["fork_id"]
    pool.inject_fault("store0,store1,store2", "isolate")
    finish_job(job, process)
    pool.inject_fault(lost_hosts, "kill-daemon")
    pool.inject_fault("store0,store1,store2", "kill")  # Discards the requests in transit.
    for action in ("heal", "restart"):
        pool.inject_fault("store0,store1,store2", action)
    pool.inject_fault(lost_hosts, "restart")
    result = pool.run_command("wait", fork_id, check=False)
    assert result.returncode == 3 and "outcome is unknown" in result.stderr
    assert pool.read_json("forks")[0]["state"] == "unknown"


def test_owner_without_a_receiving_thread_can_submit_every_task_first(shared_pool):
    shared_pool.run_guest("standalone_queue", "submit_first")


def test_complete_open_queue_ends_a_clone_that_never_claimed(shared_pool):
    shared_pool.run_guest("standalone_queue", "no_claim")


def test_queue_that_completes_without_a_quorum_keeps_its_clones_and_succeeds(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("standalone_queue", "close")
    fork_id = guest.stdout.readline().strip()
    pool.inject_fault("store0,store1,store2", "pause")
    guest.communicate("\n")
    assert guest.returncode == 0
    time.sleep(7)  # Exceeds one call to etcd plus the exit timeout of a released clone.
    assert "its task queue has ended" not in pool.read_daemon_log("host1")
    pool.inject_fault("store0,store1,store2", "resume")
    wait_until(lambda: pool.run_command("inspect", fork_id, check=False).returncode == 0)
    pool.run_command("wait", fork_id)


def test_queued_job_forks_again_after_the_loss_of_its_snapshot_or_daemon(pool, tmp_path):
    blocker = occupy_hosts(pool, 2)
    blocker_snapshots = set(list_snapshots(pool))
    process = start_python(pool, SCRIPT.format(""), tmp_path)
    assert "is queued" in process.stderr.readline()
    (snapshot_pid,) = set(list_snapshots(pool)) - blocker_snapshots
    os.kill(snapshot_pid, signal.SIGKILL)
    assert "snapshot process was killed" in process.stderr.readline()
    assert "is queued" in process.stderr.readline()
    pool.inject_fault("host0", "restart")
    assert "forking again" in process.stderr.readline()
    (tmp_path / "gate").touch()
    blocker.communicate()
    assert process.communicate()[0] == EXPECTED_OUTPUT


def test_fork_names_a_snapshot_that_is_killed_during_the_capture(pool):
    # The mappings lengthen the capture. A fork without hosts waits until its snapshot is killed.
    script = """if True:
        import errno, flockfork, mmap
        mappings = [mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, n % 2 * 2 + 1) for n in range(10_000)]
        for _ in range(20):
            try:
                flockfork.fork(1, timeout=60)
            except OSError as error:
                print(errno.errorcode[error.errno], "snapshot process was killed" in str(error))
    """
    blocker = occupy_hosts(pool, 2)
    spared_pids = set(list_snapshots(pool))
    process = start_python(pool, script)
    while process.poll() is None:
        for pid in set(list_snapshots(pool)) - spared_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    assert process.communicate()[0] == "ECONNRESET True\n" * 20
    blocker.communicate()


def test_python_map_raises_if_every_snapshot_ends_during_its_capture(pool):
    # The seccomp filter kills the caller of setsid(2), which only the snapshot calls.
    script = """if True:
        import ctypes, flockfork, resource, struct
        rows = [(0x20, 0, 0, 0), (0x15, 0, 1, 112), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in rows))
        prctl, zero = ctypes.CDLL(None).prctl, ctypes.c_ulong(0)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        assert prctl(38, ctypes.c_ulong(1), zero, zero, zero) == 0
        program = struct.pack("HP", len(rows), ctypes.addressof(code))
        assert prctl(22, ctypes.c_ulong(2), program, zero, zero) == 0
        flockfork.map(abs, [1])
    """
    process = start_python(pool, script)
    assert "snapshot process was killed" in process.communicate(timeout=90)[1].splitlines()[-1]
    assert process.returncode == 1


@pytest.mark.parametrize("actions", [["restart"], ["kill-daemon", "restart"]])
def test_python_map_survives_a_restart_of_its_daemon(pool, tmp_path, actions):
    process = start_python(pool, SCRIPT.format("1"), tmp_path)
    wait_until((tmp_path / "started").exists)
    for action in actions:
        pool.inject_fault("host0", action)
    (tmp_path / "gate").touch()
    output, log = process.communicate()
    assert output == EXPECTED_OUTPUT and "forking again" in log, log


def test_job_that_forks_again_waits_for_its_draining_clone_hosts(pool, tmp_path):
    process = start_python(pool, SCRIPT.format("1"), tmp_path)
    wait_until((tmp_path / "started").exists)
    for host in ("host1", "host2"):
        pool.run_command("drain", host, "--no-wait")
    pool.inject_fault("host0", "restart")
    wait_until(lambda: "queued" in [fork["state"] for fork in pool.read_json("forks")])
    pool.run_command("drain", "host1", "--cancel")
    (tmp_path / "gate").touch()
    assert process.communicate()[0] == EXPECTED_OUTPUT


NESTED_JOB = """
import flockfork, os, time
with flockfork.fork(1, timeout=60, max_attempts=1) as cluster:
    if cluster.is_clone:
        open("started", "w").close()
        while not os.path.exists("gate"):
            time.sleep(0.05)
        try:
            flockfork.map(abs, [1])
        except flockfork.TooFewHostsError:
            cluster.commit_result(b"refused")
print(cluster.read_result(1).decode())
"""


def test_job_of_a_clone_does_not_wait_for_draining_hosts(pool, tmp_path):
    process = pool.start_command("run", "--", sys.executable, "-c", NESTED_JOB, cwd=tmp_path)
    wait_until((tmp_path / "started").exists)
    for host in ("host0", "host1", "host2"):
        pool.run_command("drain", host, "--no-wait")
    (tmp_path / "gate").touch()
    assert process.communicate(timeout=60)[0] == "refused\n"


def read_stream_bytes(pool):
    metrics = pool.run_command("metrics").stdout
    return float(re.search(r"(?m)^\w+group_payload_bytes_total (.*)", metrics)[1])


def test_job_fails_after_the_loss_of_its_snapshot_and_its_only_clone(create_pool, tmp_path):
    pool = create_pool(4, settings={"restart_timeout_seconds": 2})
    job = create_job(tmp_path)
    job.clone_count = 1
    # The server can repeat a stream of up to 4 MiB without the snapshot.
    (tmp_path / "index").write_bytes(base64.encodebytes(os.urandom(10 << 20)))
    job.command[1] += '; BEGIN { while ((getline line[n++] <"index") > 0); close("index") }'
    job.command[1] += 'END { for (n in line) count += index(line[n], " ") }'
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    wait_until(lambda: read_stream_bytes(pool) > 6 << 20)
    (fork,) = pool.read_json("forks")
    (clone,) = pool.read_json("inspect", fork["fork_id"])["members"]
    for pid in list_snapshots(pool):
        os.kill(pid, signal.SIGKILL)
    # During an orderly shutdown, the host would still supply pages to its replacement.
    for action in ("kill-daemon", "restart"):
        pool.inject_fault(clone["host"], action)
    assert "no host could restart the clone" in process.communicate(timeout=40)[1]
    assert process.returncode == 1
    job.assert_no_output_remains()
