"""Task jobs on a full pool: they wait, grow, and give idle hosts to other jobs."""

import contextlib
import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import map_jobs
import pytest
import test_map_sort
import test_resident_parents
import test_reuse
from local_pool import wait_until
from map_jobs import MapJob

WORKER_COUNT = 3
# Occupies hosts until the end of its standard input.
BLOCKER_SCRIPT = """
import flockfork, sys, time
with flockfork.fork(int(sys.argv[1]), timeout=60) as cluster:
    if cluster.is_clone:
        time.sleep(600)
    print("started", flush=True)
    sys.stdin.read()
    cluster.kill_clones()
"""


@pytest.fixture
def pool(create_pool):
    return create_pool(WORKER_COUNT + 1, settings={"max_clone_count": 1})


def start_python(pool, script, *arguments):
    return pool.start_command("run", "--", "/usr/bin/python3", "-c", script, *arguments)


def occupy_hosts(pool, host_count):
    blocker = start_python(pool, BLOCKER_SCRIPT, host_count)
    assert blocker.stdout.readline() == "started\n", blocker.communicate()
    return blocker


def create_job(directory):
    return MapJob(directory, ["awk", "NR % 4 == 2", "{}"], map_jobs.generate_reads()[:1])


def list_fork_states(pool):
    return [fork["state"] for fork in pool.read_json("forks")]


def list_clones(pool, fork_id):
    return pool.read_json("inspect", fork_id)["members"]


def send_signal(pids, signal_number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def finish_job(job, process):
    job.open_gate()
    test_map_sort.wait_for_exit(process)
    assert job.read_output_lines() == job.run_standalone()


def test_restarted_clone_is_not_dismissed_beside_its_lost_attempt(pool, tmp_path):
    process = start_python(pool, """
import flockfork, os, sys, time
def run_item(index):
    if index == 1 and not os.path.exists(sys.argv[1]):
        os.mkdir(sys.argv[1])
        time.sleep(600)
    time.sleep(6 if index == 0 else 0)  # A shorter expected time would repeat item 1 early.
    return index
print(flockfork.map(run_item, range(2), 1, processes_per_clone=1))
""", tmp_path / "started")
    fork_id = wait_until(lambda: pool.read_json("forks"))[0]["fork_id"]
    (clone,) = wait_until(lambda: list_clones(pool, fork_id))
    start_python(pool, "import flockfork; flockfork.map(abs, range(3), 3, min_clone_count=3)")
    wait_until((tmp_path / "started").exists)
    pool.inject_fault(clone["host"], "isolate")
    assert process.communicate()[0] == "[0, 1]\n"


@pytest.mark.parametrize("call", ["fork(1, timeout=600)", "map(abs, [1], timeout=600)"])
def test_ctrl_c_ends_the_wait_of_a_fork_that_is_not_elastic(pool, call):
    occupy_hosts(pool, WORKER_COUNT)
    process = start_python(pool, f"import flockfork; flockfork.{call}")
    wait_until(lambda: "queued" in list_fork_states(pool))
    process.send_signal(signal.SIGINT)
    assert process.communicate(timeout=30)[1].endswith("KeyboardInterrupt\n")
    wait_until(lambda: "queued" not in list_fork_states(pool))


def test_map_is_queued_beside_the_queued_fork_of_another_thread(pool):
    blocker = occupy_hosts(pool, WORKER_COUNT)
    process = start_python(pool, """
import concurrent.futures, flockfork
first = concurrent.futures.ThreadPoolExecutor().submit(flockfork.map, abs, [-1], timeout=600)
input()
print(flockfork.map(abs, [-2]) + first.result())
""")
    wait_until(lambda: "queued" in list_fork_states(pool))
    print(file=process.stdin, flush=True)
    wait_until(lambda: list_fork_states(pool).count("queued") == 2, timeout_seconds=30)
    blocker.communicate()
    assert process.communicate()[0] == "[2, 1]\n"


def test_fork_that_commits_while_its_child_is_stopped_succeeds(pool):
    blocker = occupy_hosts(pool, WORKER_COUNT)
    process = start_python(pool, """
import flockfork, os
os.register_at_fork(after_in_child=lambda: os.write(1, b"%d\\n" % os.getpid()))
print(*flockfork.imap(abs, [-7], timeout=600))
""")
    child_pid = int(process.stdout.readline())

    def is_polling_for_reply():  # The capture polls too, but not through glibc.
        fields = Path(f"/proc/{child_pid}/syscall").read_text().split()
        maps = Path(f"/proc/{child_pid}/maps").read_text().splitlines()
        bounds = [line.split()[0].split("-") for line in maps if "/libc.so" in line]
        return fields[0] == "7" and any(
            int(start, 16) <= int(fields[-1], 16) < int(end, 16) for start, end in bounds
        )

    wait_until(is_polling_for_reply)
    os.kill(child_pid, signal.SIGSTOP)
    blocker.communicate()
    wait_until(lambda: pool.read_daemon_log("host0").count(" committed clone_count") == 2)
    os.kill(child_pid, signal.SIGKILL)
    assert process.communicate()[0] == "7\n"


def test_queue_timeout_expires_without_etcd(pool):
    occupy_hosts(pool, WORKER_COUNT)
    process = start_python(pool, "import flockfork; flockfork.map(abs, [1], queue_timeout=5)")
    assert "is queued" in process.stderr.readline()
    pool.inject_fault("store0,store1", "kill")
    assert "TooFewHostsError" in process.communicate()[1]


def test_pause_of_one_etcd_member_does_not_time_out_a_restoring_fork(create_pool, tmp_path):
    pool = create_pool(2, link_mbit=100)
    for store in ("store0", "store1", "store2"):
        guest = pool.start_guest("slow_elastic_start", tmp_path / "output")
        assert guest.stdout.readline() == "submitted\n"
        time.sleep(1.4)
        pool.inject_fault(store, "pause")
        time.sleep(2.5)
        pool.inject_fault(store, "resume")
        assert guest.communicate()[0] == "1\n"


def test_no_clone_starts_after_a_queue_timeout_without_etcd(create_pool, tmp_path):
    pool = create_pool(2, link_mbit=100)
    guest = pool.start_guest("slow_elastic_start", tmp_path / "output")
    assert guest.stdout.readline() == "submitted\n"
    time.sleep(1)
    pool.inject_fault("store0,store1,store2", "pause")
    result = int(guest.stdout.readline())
    pool.inject_fault("store0,store1,store2", "resume")
    time.sleep(10)
    assert (result, (tmp_path / "output").exists()) in [(-errno.EAGAIN, False), (1, True)]


def test_job_waits_for_one_host_and_grows(pool, tmp_path):
    blockers = [occupy_hosts(pool, 1), occupy_hosts(pool, 2)]
    job = create_job(tmp_path)
    process = job.start_gated_map(pool, "--allow-split-dependence")
    assert "is queued, waiting for" in process.stderr.readline()
    blockers[0].communicate()
    wait_until(lambda: list(job.gate_directory.iterdir()))
    blockers[1].communicate()
    job.wait_for_clones_at_gate(process)
    finish_job(job, process)

    report = job.read_report()
    assert report["elapsed_seconds"]["queued"] > 0 and report["start_latency_seconds"] > 0
    hosts = {row["clone_id"]: row["host"] for row in list_clones(pool, report["fork_id"])}
    assert list(hosts) == [1, 2, 3] and len(set(hosts.values())) == report["clone_count"] == 3
    assert all(hosts[row["clone_id"]] == row["host"] for row in report["slices"])


def test_members_reach_added_clones_and_barriers_are_refused(pool):
    blocker = occupy_hosts(pool, 2)
    process = pool.start_guest("elastic_fork")
    assert process.stdout.readline() == "started\n", process.communicate()
    blocker.communicate()
    test_map_sort.wait_for_exit(process)


def test_job_grows_onto_a_returning_host_after_a_takeover(pool, tmp_path):
    pool.inject_fault("host3", "kill")
    wait_until(lambda: pool.read_json("hosts")[3]["state"] == "down")
    client = test_resident_parents.Client(pool, tmp_path)
    client.start_ready_parent()
    job, row = client.start_gated_job("--host=host1", "--clone-hosts=host2,host3")
    wait_until(lambda: len(pool.read_json("inspect", row["FORK_ID"])["memory_servers"]) == 2)
    pool.inject_fault("host0", "kill")
    pool.inject_fault("host3", "restart")
    wait_until(lambda: len(list_clones(pool, row["FORK_ID"])) == 2)
    client.open_gate()
    assert test_resident_parents.read_output(job) == test_resident_parents.EXPECTED_OUTPUT
    assert [clone["host"] for clone in list_clones(pool, row["FORK_ID"])] == ["host2", "host3"]


def test_timeouts_and_interrupts_end_the_wait(pool, tmp_path):
    blocker = occupy_hosts(pool, WORKER_COUNT)
    job = create_job(tmp_path)
    result = job.run_map(pool, "--queue-timeout-seconds=0.3", check=False)
    assert result.returncode == 1 and "timeout" in result.stderr

    process = pool.start_command(*job.format_arguments(), cwd=job.directory)
    assert "is queued" in process.stderr.readline()
    process.send_signal(signal.SIGINT)
    test_map_sort.wait_for_exit(process, 128 + signal.SIGINT)
    job.assert_no_output_remains()

    script = "import flockfork; print(flockfork.map(abs, range(-4, 0), {}))"
    for arguments in ("queue_timeout=0.3", "3, timeout=1", "min_clone_count=4"):
        assert "TooFewHostsError" in start_python(pool, script.format(arguments)).communicate()[1]
    interrupted, waiting = (start_python(pool, script.format("")) for _ in range(2))
    for process in (interrupted, waiting):
        assert "is queued, waiting for" in process.stderr.readline()
    interrupted.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in interrupted.communicate()[1]
    wait_until(lambda: list_fork_states(pool).count("queued") == 1)
    blocker.communicate()
    assert waiting.communicate()[0] == "[4, 3, 2, 1]\n"


def test_idle_clones_are_dismissed_for_a_waiting_fork(pool, tmp_path):
    script = """
import flockfork, os, sys, time
def wait_for_file(item):
    while item == 0 and not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    return item
print(flockfork.map(wait_for_file, range(3), min_clone_count=3))
"""
    process = start_python(pool, script, tmp_path / "gate")
    wait_until(lambda: [fork["clone_count"] for fork in pool.read_json("forks")] == [3])
    occupy_hosts(pool, 1)
    (tmp_path / "gate").touch()
    assert process.communicate()[0] == "[0, 1, 2]\n"


def test_job_with_stalled_input_shrinks_and_grows_again(pool, tmp_path):
    job = create_job(tmp_path)
    job.input_names = ["-"]
    process = job.start_gated_map(pool, "--allow-split-dependence")
    process.stdin.write(job.mates[0][0])
    process.stdin.flush()
    wait_until(lambda: [fork["clone_count"] for fork in pool.read_json("forks")] == [3])
    occupy_hosts(pool, 2).communicate()
    with process.stdin as stream:
        stream.writelines(job.mates[0][1:])
    process.stdin = None
    job.wait_for_clones_at_gate(process)
    job.input_names = ["reads1"]
    finish_job(job, process)
    fork_id = job.read_report()["fork_id"]
    pool.run_command("wait", fork_id)
    assert [row["state"] for row in list_clones(pool, fork_id)] == ["succeeded"] * 5


def test_job_survives_the_loss_of_all_its_hosts(create_pool, tmp_path):
    pool = create_pool(2, settings={"restart_timeout_seconds": 1})
    job = create_job(tmp_path)
    job.clone_count = 1
    process = job.start_gated_map(pool, "--allow-split-dependence", "--max-attempts=1")
    job.wait_for_clones_at_gate(process)
    pool.inject_fault("host1", "kill")
    assert any("to replace the lost ones" in line for line in process.stderr)
    pool.inject_fault("host1", "restart")
    finish_job(job, process)


@pytest.mark.parametrize("fault", ["restart", "kill-daemon"])
def test_job_survives_restarts_of_the_submitting_daemon(pool, tmp_path, fault):
    def restart_daemon():
        for action in dict.fromkeys([fault, "restart"]):
            pool.inject_fault("host0", action)

    job = create_job(tmp_path / "tasks")
    process = job.start_gated_map(pool, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    restart_daemon()
    finish_job(job, process)

    job = test_map_sort.create_job(tmp_path / "sort", padding_bytes=2048)
    process = test_map_sort.sort_with_fault_in_merge(pool, job, restart_daemon)
    assert "waiting for its restart" in test_map_sort.wait_for_exit(process)
    test_map_sort.assert_equals_samtools(job)


def test_sort_merges_the_runs_of_added_clones(pool, tmp_path):
    blocker = occupy_hosts(pool, 2)
    job = test_map_sort.create_job(tmp_path, padding_bytes=2048)
    gate = f'NR == 1 {{ while (system("test -e {tmp_path}/gate")) system("sleep 0.1") }}'
    job.command[-2] = gate + test_map_sort.ALIGNER_SCRIPT
    process = test_map_sort.start_sort(pool, job, "--allow-split-dependence")
    wait_until(lambda: 1 in [fork["clone_count"] for fork in pool.read_json("forks")])
    blocker.communicate()
    wait_until(lambda: 3 in [fork["clone_count"] for fork in pool.read_json("forks")])
    (tmp_path / "gate").touch()
    test_map_sort.wait_for_exit(process)
    assert job.read_report()["sort"]["recomputed_task_count"] == 0
    test_map_sort.assert_equals_samtools(job)


def test_sort_grows_during_the_merge(pool, tmp_path):
    blocker = occupy_hosts(pool, 2)
    job = test_map_sort.create_job(tmp_path, padding_bytes=2048)

    def resume_after_growth(fork_id, pids):
        try:
            wait_until(lambda: len(list_clones(pool, fork_id)) > 1)
        finally:
            send_signal(pids, signal.SIGCONT)

    def stop_clone():
        """Its merge tasks become overdue, so they are repeated by clones that hold no run."""
        fork_id = pool.read_json("forks")[-1]["fork_id"]
        (clone,) = list_clones(pool, fork_id)
        pids = test_reuse.list_descendants(pool.get_daemon_pid(clone["host"]))
        send_signal(pids, signal.SIGSTOP)
        blocker.communicate()
        futures.append(executor.submit(resume_after_growth, fork_id, pids))

    futures = []
    with ThreadPoolExecutor() as executor:
        test_map_sort.wait_for_exit(test_map_sort.sort_with_fault_in_merge(pool, job, stop_clone))
    futures[0].result()
    test_map_sort.assert_equals_samtools(job)


def test_fork_that_times_out_while_etcd_is_down_leaves_the_queue(pool):
    occupy_hosts(pool, WORKER_COUNT)
    parent = start_python(pool, "import flockfork; flockfork.fork(1, timeout=4)")
    wait_until(lambda: "queued" in list_fork_states(pool) or parent.poll())
    pool.inject_fault("store0,store1,store2", "kill")
    assert "TooFewHostsError" in parent.communicate(timeout=60)[1]
    pool.inject_fault("store0,store1,store2", "restart")  # The election renews every lease.
    wait_until(lambda: list_fork_states(pool) == ["running"], timeout_seconds=30)


def test_host_that_a_last_attempt_avoids_is_free_for_other_forks(create_pool, tmp_path):
    pool = create_pool(3, settings={"max_clone_count": 1})
    blocker = occupy_hosts(pool, 1)
    job = start_python(pool, """
import flockfork, os, sys
def exit_twice(clone_id):
    with open(sys.argv[1], "a") as file:
        file.write("x")
    if os.path.getsize(sys.argv[1]) <= 2:
        os._exit(1)
flockfork.register_clone_hook(exit_twice)
print(flockfork.map(abs, [-1], clone_count=1))
""", tmp_path / "attempts")
    wait_until(lambda: len(pool.read_json("forks")) == 2)
    fork_id = pool.read_json("forks")[1]["fork_id"]
    wait_until(lambda: [clone["attempt"] for clone in list_clones(pool, fork_id)] == [3])
    options = ("--prefix", "--keys-only", "/flockfork/fork-queue/entries/")
    wait_until(lambda: fork_id in pool.run_etcdctl("store0", "get", *options))
    occupy_hosts(pool, 1).communicate()
    blocker.communicate()
    assert job.communicate()[0] == "[1]\n"
