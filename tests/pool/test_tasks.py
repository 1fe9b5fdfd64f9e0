"""The task calls of flockfork.h, step by step and as whole jobs under faults."""

import json
import signal
import time
from errno import ECANCELED, EHOSTDOWN, EINVAL, EPIPE, ETIMEDOUT
from os import kill
from pathlib import Path

import pytest
from local_pool import wait_until
from scripted_fork import LONG_TIMEOUT_MS, RUNNING, ScriptedFork
from test_task_processes import list_children

CLAIM = f"claim {LONG_TIMEOUT_MS}"
OUTPUT = f"output {LONG_TIMEOUT_MS}"
RETURNED, CRASHED, FATAL = range(3)


def submit_tasks(fork, *inputs):
    for task_id, text in enumerate(inputs):
        assert fork.call_parent(f"submit -1 {text}") == (task_id, "")
    assert fork.call_parent("close_tasks") == (0, "")


def start_job(pool, **settings):
    return pool.start_guest("task_job", *(f"{name}={value}" for name, value in settings.items()))


def finish_job(job):
    stdout, stderr = job.communicate("\n", timeout=120)
    assert job.returncode == 0, stderr
    return json.loads(stdout)


def wait_until_forks_finish(pool):
    wait_until(lambda: all(host["clone_count"] == 0 for host in pool.read_json("hosts")))


def test_outputs_arrive_once_in_order_of_completion(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    assert fork.call_clone(1, "claim 10")[0] == -ETIMEDOUT
    assert fork.call_parent("output 10")[0] == -ETIMEDOUT
    submit_tasks(fork, "first", "second")
    assert fork.call_parent("submit -1 late")[0] == -EPIPE
    assert fork.call_clone(1, "complete 0 unclaimed")[0] == -EINVAL
    assert fork.call_clone(1, CLAIM) == (1, "0 first")
    wait_until(lambda: fork.call_clone(1, "claim 0") == (1, "1 second"))
    assert fork.call_clone(1, "complete 1 SECOND") == (0, "")
    assert fork.call_clone(1, "complete 0 FIRST") == (0, "")
    assert fork.call_parent(OUTPUT) == (1, "1 SECOND")
    assert fork.call_clone(1, "claim 100")[0] == -ETIMEDOUT
    assert fork.call_parent(OUTPUT) == (1, "0 FIRST")
    assert fork.call_clone(1, CLAIM) == (0, "")
    assert fork.call_parent(OUTPUT) == (0, "")
    fork.call_parent("kill")


def test_idle_clone_repeats_a_hung_task_and_the_first_output_counts(shared_pool):
    fork = ScriptedFork(shared_pool, 2)
    submit_tasks(fork, "input")
    assert fork.call_clone(1, CLAIM) == (1, "0 input")
    assert fork.call_clone(2, "complete 0 unclaimed")[0] == -EINVAL
    assert fork.call_clone(2, CLAIM) == (1, "0 input")
    assert fork.call_clone(2, "complete 0 early") == (0, "")
    assert fork.call_clone(1, "wait_redundant 0") == (1, "")
    assert fork.call_clone(1, "complete 0 late") == (0, "")
    assert fork.call_clone(1, "wait_redundant 0") == (0, "")
    assert fork.call_parent(OUTPUT) == (1, "0 early")
    assert fork.call_parent(OUTPUT) == (0, "")
    fork.call_parent("kill")


def test_only_reported_crashes_and_fatal_errors_cancel_a_task(shared_pool):
    fork = ScriptedFork(shared_pool, 1, max_attempts=2)
    submit_tasks(fork, "input", "input")
    for task_id, failure in [(0, RETURNED), (0, CRASHED), (0, RETURNED), (0, CRASHED), (1, FATAL)]:
        assert fork.call_clone(1, CLAIM) == (1, f"{task_id} input")
        assert fork.call_clone(1, f"fail {task_id} {failure}reason {task_id}") == (0, "")
    assert fork.call_parent(OUTPUT) == (-ECANCELED, "reason 0")
    assert fork.call_parent(OUTPUT) == (-ECANCELED, "reason 1")
    assert fork.call_parent(OUTPUT) == (0, "")
    fork.call_parent("kill")


@pytest.mark.parametrize("max_attempts", [1, 3])
def test_crash_counts_against_the_task_and_not_the_clone(shared_pool, max_attempts):
    fork = ScriptedFork(shared_pool, 1, max_attempts=max_attempts)
    submit_tasks(fork, "input")
    for attempt in range(1, max_attempts + 1):
        assert fork.call_clone(1, CLAIM) == (1, "0 input")
        fork.post_command(1, "exit 7")
        fork.wait_for_attempt(1, attempt + 1)
    result, text = fork.call_parent(OUTPUT)
    assert result == -ECANCELED and "task 0" in text and "status 7" in text
    assert fork.call_parent(OUTPUT) == (0, "")
    assert fork.call_parent("member 1")[0] == RUNNING
    fork.call_parent("kill")


def test_tasks_beside_a_crashing_task_are_not_cancelled(shared_pool):
    job = start_job(shared_pool, thread_count=4, task_count=30, task_us=20_000, crash_interval=10)
    assert finish_job(job)["cancelled_count"] == 3


def test_finished_outputs_precede_the_error_for_final_clones(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    submit_tasks(fork, "first", "second")
    assert fork.call_clone(1, CLAIM) == (1, "0 first")
    assert fork.call_clone(1, "complete 0 FIRST") == (0, "")
    fork.post_command(1, "exit 0")
    assert fork.join_clones() == 1
    assert fork.call_parent(OUTPUT) == (1, "0 FIRST")
    assert fork.call_parent(OUTPUT)[0] == -EHOSTDOWN


def test_final_clone_that_stays_connected_does_not_block_the_parent(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    submit_tasks(fork, "first", "second")
    assert fork.call_clone(1, CLAIM) == (1, "0 first")
    assert fork.call_clone(1, "complete 0 FIRST") == fork.call_clone(1, "commit 0 x") == (0, "")
    assert fork.call_parent(OUTPUT) == (1, "0 FIRST")
    assert fork.call_parent(OUTPUT)[0] == -EHOSTDOWN
    fork.call_parent("kill")


def test_claims_fail_if_the_tasks_are_lost_while_the_parent_lives(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1, max_attempts=1)
    wait_until(lambda: len(fork.inspect_fork()["memory_servers"]) == 2)
    fork.post_command(1, "exit_after_claim")
    assert fork.call_parent("output 1000")[0] == -ETIMEDOUT
    pool.inject_fault("host0", "restart")
    assert fork.join_clones() == 0


@pytest.mark.parametrize("case", ["late_claim", "second_fork", "unrelated_fork"])
def test_forks_of_a_standalone_queue(create_pool, case):
    pool = create_pool(3 if case == "late_claim" else 2, settings={"max_clone_count": 1})
    assert pool.run_guest("standalone_queue", case).returncode == 0


def test_killed_clone_never_sees_the_end_of_the_tasks(shared_pool, tmp_path):
    shared_pool.run_guest("killed_claims", tmp_path / "marker")
    assert not (tmp_path / "marker").exists()


def test_kill_after_the_last_output_never_shows_a_failure(shared_pool):
    for _ in range(8):
        guest = shared_pool.start_guest("standalone_queue", "kill")
        waiter = shared_pool.start_command("wait", guest.stdout.readline().strip())
        time.sleep(0.2)  # The command must see every state.
        guest.communicate("\n")
        assert (guest.returncode, waiter.wait()) == (0, 0)


def test_concurrent_submissions_to_a_full_disk_end_no_queue(create_pool):
    pool = create_pool(1, settings={"min_free_disk_mib": 16, "memory_limit_mib": 256}, disk_mib=160)
    assert pool.run_guest("task_limits", "concurrent_disk").returncode == 0


def test_transfers_time_out_while_the_daemon_is_stopped(create_pool):
    pool = create_pool(2)
    assert pool.run_guest("stopped_transfer", pool.get_daemon_pid("host0")).returncode == 0


@pytest.mark.parametrize("limit", ["count", "bytes", "output", "user"])
def test_limit(shared_pool, limit):
    assert shared_pool.run_guest("task_limits", limit).stdout


def test_full_disk_refuses_submissions_and_loses_no_output(create_pool):
    pool = create_pool(2, settings={"min_free_disk_mib": 16}, disk_mib=64)
    assert pool.run_guest("task_limits", "disk").stdout


@pytest.mark.parametrize("window_bytes", [0, 1, 1 << 30])
@pytest.mark.parametrize("size_bytes, task_count", [(0, 5000), (20_001, 2000), (3 << 20, 40)])
def test_threads_yield_one_output_for_each_task(shared_pool, window_bytes, size_bytes, task_count):
    job = start_job(
        shared_pool, thread_count=3, task_count=task_count, input_bytes=size_bytes,
        output_bytes=size_bytes, window_bytes=window_bytes,
    )
    fork_id = finish_job(job)["fork_id"]
    wait_until(lambda: shared_pool.read_json("inspect", fork_id)["state"] == "succeeded")


@pytest.mark.parametrize("output_bytes", [10_000, 1 << 20])
def test_unreceived_outputs_wait_on_disk(create_pool, output_bytes):
    pool = create_pool(3)
    total_bytes = 400 << 20
    job = start_job(
        pool, task_count=total_bytes // output_bytes, output_bytes=output_bytes, pause_index=0
    )
    assert job.stdout.readline() == "paused\n"
    wait_until(lambda: pool.get_traffic()["host0"]["received_bytes"] > total_bytes)
    finish_job(job)
    assert pool.read_peak_memory_mib("host0") < 250


def test_stalled_consumer_of_ordered_outputs_stops_the_tasks(create_pool):
    pool = create_pool(3)
    job = start_job(
        pool, clone_count=1, task_count=600, output_bytes=1 << 20, window_bytes=4 << 30,
        pause_index=1,
    )
    assert job.stdout.readline() == "paused\n"
    finish_job(start_job(pool, clone_count=1, task_count=1, task_us=2_000_000))
    assert pool.get_traffic()["host0"]["received_bytes"] < 250 << 20
    finish_job(job)


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate", "restart"])
def test_job_continues_without_a_spare_host(create_pool, fault):
    pool = create_pool(4)
    job = start_job(
        pool, clone_count=3, task_count=300, output_bytes=100_000, task_us=10_000,
        window_bytes=1 << 20, pause_index=50,
    )
    assert job.stdout.readline() == "paused\n"
    pool.inject_fault("host2", fault)
    finish_job(job)


def test_calls_that_time_out_during_a_pause_of_the_daemon_lose_nothing(create_pool):
    pool = create_pool(2)
    fork = ScriptedFork(pool, 1)
    assert fork.call_parent("output 0")[0] == -ETIMEDOUT
    assert fork.call_parent("submit -1 input") == (0, "")
    assert fork.call_clone(1, CLAIM) == (1, "0 input")
    assert fork.call_clone(1, "complete 0 output") == (0, "")
    daemon_pid = pool.get_daemon_pid("host0")
    kill(daemon_pid, signal.SIGSTOP)
    status_paths = list(Path(f"/proc/{daemon_pid}/task").glob("*/status"))
    wait_until(lambda: all("stopped" in path.read_text() for path in status_paths if path.exists()))
    assert fork.call_parent("output 0")[0] == -ETIMEDOUT
    assert fork.call_parent("submit 0 refused")[0] == -ETIMEDOUT
    kill(daemon_pid, signal.SIGCONT)
    assert fork.call_parent("close_tasks") == (0, "")
    assert fork.call_parent(OUTPUT) == (1, "0 output")
    assert fork.call_parent(OUTPUT) == (0, "")


def test_job_survives_a_partition_of_the_submitting_host(create_pool):
    pool = create_pool(3, settings={"log_level": "debug"})
    # Both clones must have joined the queue before the pause.
    job = start_job(pool, task_count=680, task_us=10_000, pause_index=300)
    assert job.stdout.readline() == "paused\n"
    pool.inject_fault("host0", "isolate")
    wait_until(lambda: pool.read_daemon_log("host0").count("left its task queue") == 2)
    pool.inject_fault("host0", "heal")
    finish_job(job)


@pytest.mark.parametrize("is_parent_lost", [False, True])
def test_clone_whose_first_claim_meets_a_partition_joins_the_queue_afterwards(
    create_pool, is_parent_lost
):
    pool = create_pool(3, settings={"log_level": "debug"})
    fork = ScriptedFork(pool, 2)
    submit_tasks(fork, "first", "second")
    assert fork.call_clone(1, CLAIM) == (1, "0 first")
    late_host = fork.get_member(2)["host"]
    assert fork.call_clone(2, "attempt") == (1, "")  # It waits for its next command.
    init_pids = list_children(pool.get_daemon_pid(late_host))
    (late_pid,) = (pid for init_pid in init_pids for pid in list_children(init_pid))
    kill(late_pid, signal.SIGSTOP)
    fork.post_command(2, f"echo_task {LONG_TIMEOUT_MS}")
    pool.inject_fault("host0", "isolate")
    kill(late_pid, signal.SIGCONT)
    wait_until(lambda: "clone_id=1 left its task queue" in pool.read_daemon_log("host0"))
    if is_parent_lost:  # That ends the parent's messages, but not its queue.
        message = "member_id=0 attempt=1 is fenced"
        wait_until(lambda: any(message in pool.read_daemon_log(f"host{index}") for index in (1, 2)))
    pool.inject_fault("host0", "heal")
    # Either task can be the next, since the first has lost its clone.
    assert fork.call_parent(OUTPUT) in ((1, "0 0 first"), (1, "1 1 second"))


@pytest.mark.parametrize("window_bytes", [0, 1])
@pytest.mark.parametrize("is_daemon_restarted", [False, True])
def test_clones_end_once_the_queue_is_gone(create_pool, window_bytes, is_daemon_restarted):
    pool = create_pool(3)
    job = start_job(pool, task_count=5000, task_us=50_000, window_bytes=window_bytes, pause_index=4)
    assert job.stdout.readline() == "paused\n"
    if is_daemon_restarted:
        pool.inject_fault("host0", "restart")
    else:
        job.kill()
    wait_until_forks_finish(pool)


def test_timed_out_claim_of_a_committed_clone_keeps_no_receive_waiting(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    assert fork.call_clone(1, "claim 500")[0] == -ETIMEDOUT
    assert fork.call_clone(1, "commit 0 result") == (0, "")
    assert fork.call_parent("submit -1 input")[0] == 0
    assert fork.call_parent("output 60000")[0] == -EHOSTDOWN
    assert fork.call_parent("kill 0") == (0, "")


def test_failed_fork_stays_failed_when_another_completes_its_queue(shared_pool):
    fork_id = shared_pool.run_guest("standalone_queue", "failed_fork").stdout.strip()
    assert shared_pool.read_json("inspect", fork_id)["state"] == "failed"


def test_output_that_is_in_transit_at_the_exit_of_its_clone_arrives(create_pool):
    create_pool(2, link_mbit=40).run_guest("slow_last_output")


def test_task_passes_clones_whose_claims_have_timed_out(create_pool):
    fork = ScriptedFork(create_pool(8), 7)
    for clone_id in range(1, 7):
        assert fork.call_clone(clone_id, "claim 200")[0] == -ETIMEDOUT
    fork.post_command(7, "claim -1")
    assert fork.call_parent("submit -1 input")[0] == 0
    assert fork.receive_answer()[0] == 1


def test_clone_that_polls_rarely_gets_its_task(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    assert fork.call_parent("submit -1 input")[0] == 0

    def claim_after_pause():
        time.sleep(0.7)
        return fork.call_clone(1, "claim 0")[0] == 1

    wait_until(claim_after_pause)
    assert fork.call_parent("kill 0") == (0, "")


def test_clone_that_ends_in_a_redundant_run_fails_and_its_fork_succeeds(shared_pool):
    fork_id = shared_pool.run_guest("standalone_queue", "redundant_run").stdout.strip()
    fork = shared_pool.read_json("inspect", fork_id)
    assert fork["state"] == "succeeded"
    assert fork["members"][0]["failure_reason"] == "its task queue has ended"


def test_task_that_fails_without_a_reason_has_an_error_text(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    assert fork.call_parent("submit -1 input")[0] == 0
    assert fork.call_clone(1, "claim -1")[0] == 1
    assert fork.call_clone(1, "fail 0 2") == (0, "")
    result, text = fork.call_parent("output -1")
    assert result == -ECANCELED and "without a reason" in text
    assert fork.call_parent("kill 0") == (0, "")
