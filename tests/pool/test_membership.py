"""Placement, messages, barriers and commits on a pool without host faults."""

import errno
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_pool import wait_until
from scripted_fork import FAILED, LONG_TIMEOUT_MS, SUCCEEDED, ScriptedFork


def test_clones_run_on_distinct_hosts_other_than_the_parents(shared_pool):
    fork = ScriptedFork(shared_pool, 4, host="host2")
    members = fork.inspect_fork()["members"]
    assert [member["clone_id"] for member in members] == [1, 2, 3, 4]
    assert {member["host"] for member in members} == {"host0", "host1", "host3", "host4"}
    assert fork.call_parent("kill 0") == (0, "")
    assert fork.join_clones() == 0
    state, text = fork.call_parent("member 3")
    assert (state, text.split()[-1]) == (FAILED, "killed")


def test_min_clone_count_gives_ids_without_gaps(shared_pool):
    fork = ScriptedFork(shared_pool, 9, min_clone_count=2)
    assert fork.status == 4
    for clone_id in range(1, 5):
        fork.post_command(clone_id, "exit 0")
    assert fork.join_clones() == 4


def test_first_commit_is_the_only_result(shared_pool):
    fork = ScriptedFork(shared_pool, 2)
    assert fork.call_parent("read 1")[0] == -errno.ENOENT
    assert fork.call_parent("commit 0 parent")[0] == -errno.EPERM
    assert fork.call_clone(1, "commit_in_child 0")[0] == -errno.EPERM
    assert fork.call_clone(1, "commit 0 first") == (0, "")
    assert fork.call_clone(1, "commit 0 second")[0] == -errno.EALREADY
    assert fork.call_clone(2, "read 1") == (5, "first")
    assert fork.call_parent("join 0")[0] == -errno.ETIMEDOUT
    fork.post_command(1, "exit 9")
    fork.post_command(2, "exit 0")
    assert fork.join_clones() == 2
    assert fork.call_parent("member 1")[0] == SUCCEEDED
    assert fork.call_parent("read 1") == (5, "first")


def test_crashed_clone_restarts_until_its_attempts_are_exhausted(shared_pool):
    fork = ScriptedFork(shared_pool, 4, max_attempts=2)
    fork.post_command(2, "exit 7")
    fork.wait_for_attempt(2, 2)
    assert fork.call_clone(2, "attempt 0") == (2, "")
    fork.post_command(2, "exit 8")
    for clone_id in (1, 3, 4):
        fork.post_command(clone_id, "exit 0")
    assert fork.join_clones() == 3
    member = fork.get_member(2)
    assert (member["state"], member["failure_reason"]) == ("failed", "exited with status 8")
    assert member["earlier_attempts"][0]["failure_reason"] == "exited with status 7"
    assert fork.call_parent("send 2 attempt 0")[0] == -errno.EHOSTDOWN


def test_barrier_survives_timeouts_and_restarts_and_breaks_on_a_final_member(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    assert fork.call_parent("barrier 0")[0] == -errno.ETIMEDOUT
    assert fork.call_parent("barrier 10")[0] == -errno.ETIMEDOUT
    assert fork.call_clone(1, "barrier 500")[0] == -errno.ETIMEDOUT
    assert fork.call_parent("barrier 500")[0] == -errno.ETIMEDOUT
    fork.post_command(1, f"barrier {LONG_TIMEOUT_MS}")
    assert fork.call_parent(f"barrier {LONG_TIMEOUT_MS}") == (0, "")
    assert fork.receive_answer() == (0, "")

    fork.post_command(1, "exit 1")
    fork.wait_for_attempt(1, 2)
    assert fork.call_clone(1, "barrier 0") == (0, "")
    fork.post_command(1, "exit 0")
    assert fork.call_parent(f"barrier {LONG_TIMEOUT_MS}")[0] == -errno.EHOSTDOWN


def test_large_messages_stay_in_order_past_the_mailbox_capacity(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    fork.post_command(1, "send_large 20")
    assert fork.call_parent(f"receive {LONG_TIMEOUT_MS}")[0] == -errno.EMSGSIZE
    assert [fork.call_parent("receive_large 0")[0] for _ in range(20)] == list(range(20))
    assert fork.receive_answer() == (20, "")
    assert fork.call_parent("kill 0") == (0, "")


def test_full_pool_waits_for_capacity_and_then_names_the_shortage(create_pool):
    pool = create_pool(3, settings={"max_clone_count": 1})
    occupant = ScriptedFork(pool, 2)
    refused = ScriptedFork(pool, 2, timeout_ms=2000)
    assert refused.status == -errno.EAGAIN
    assert "short of cores: max_clone_count=1" in refused.text

    with ThreadPoolExecutor() as executor:
        waiting = executor.submit(ScriptedFork, pool, 2)
        assert occupant.call_parent("kill 0") == (0, "")
        assert waiting.result().status == 2


def test_competing_coordinators_all_get_their_turn(create_pool):
    pool = create_pool(6, settings={"max_clone_count": 1})

    def run_fork(host_index):
        fork = ScriptedFork(pool, 4, host=f"host{host_index}")
        assert fork.status == 4, fork.text
        return fork.call_parent("kill 0")

    with ThreadPoolExecutor(6) as executor:
        assert list(executor.map(run_fork, range(6))) == [(0, "")] * 6
    wait_until(lambda: all(host["clone_count"] == 0 for host in pool.read_json("hosts")))


def test_concurrent_forks_share_no_host_and_a_repeated_fork_returns_to_its_hosts(create_pool):
    pool = create_pool(10)

    def list_hosts(fork):
        return {member["host"] for member in fork.inspect_fork()["members"]}

    def end_fork(fork):
        assert fork.call_parent("kill 0") == (0, "")
        wait_until(lambda: fork.inspect_fork()["phase"] == "finished")

    def try_fork_without_spares():
        """A spare replaces a host that answers 50 ms later than three times the median."""
        wait_until(lambda: all(host["clone_count"] == 0 for host in pool.read_json("hosts")))
        fork = ScriptedFork(pool, 2)
        end_fork(fork)
        has_spares = f"{fork.fork_id} sought spares" in pool.read_daemon_log("host0")
        return None if has_spares else list_hosts(fork)

    first_hosts = wait_until(try_fork_without_spares)
    with ThreadPoolExecutor() as executor:
        forks = list(executor.map(lambda _: ScriptedFork(pool, 2), range(2)))
    assert not list_hosts(forks[0]) & list_hosts(forks[1])
    for fork in forks:
        end_fork(fork)
    assert wait_until(try_fork_without_spares) == first_hosts


def test_host_short_of_memory_is_refused(create_pool):
    pool = create_pool(2, settings={"memory_limit_mib": 64})
    fork = ScriptedFork(pool, 1, timeout_ms=3000, image_mib=128)
    assert fork.status == -errno.EAGAIN
    assert "host1: short of memory" in fork.text


def test_receive_without_a_timeout_fails_once_no_sender_remains(shared_pool):
    fork = ScriptedFork(shared_pool, 1)
    fork.post_command(1, "attempt 0")
    fork.post_command(1, "exit 0")
    assert fork.join_clones() == 1
    answers = fork.parent.communicate("receive -1\n" * 2, timeout=60)[0].splitlines()
    assert [int(answer.split()[0]) for answer in answers] == [2, -errno.EHOSTDOWN]


PYTHON_WAITS = """
import contextlib, errno, flockfork
with flockfork.fork(1, timeout=60) as cluster:
    if cluster.is_clone:
        cluster.receive_message()
    with contextlib.suppress(TimeoutError):
        cluster.wait_barrier(timeout=0.6)
        raise AssertionError("the barrier has opened for one member")
    cluster.send_message(1 - cluster.member_id, b"")
    if not cluster.is_clone:
        cluster.receive_message()
    cluster.wait_barrier()
try:
    cluster.receive_message()
except flockfork.FlockforkError as error:
    print(errno.errorcode[error.errno])
"""


def test_python_withdraws_from_a_barrier_and_notices_that_no_sender_remains(shared_pool):
    result = shared_pool.run_command("run", "--", sys.executable, "-c", PYTHON_WAITS)
    assert result.stdout == "EHOSTDOWN\n"


ORPHANED_RECEIVERS = """
import ctypes, errno, os, signal, subprocess, sys, threading, time, flockfork
cluster = flockfork.fork(2, timeout=60)
if not cluster.is_clone:
    print(cluster.fork_id, flush=True)
    os._exit(0)
def send_late():
    time.sleep(4)
    cluster.send_message(3 - cluster.member_id, b"received")
if sys.argv[1] == "alarm":
    signal.signal(signal.SIGALRM, lambda *arguments: send_late())
    signal.alarm(4)
target = send_late if sys.argv[1] == "thread" else threading.Event().wait
thread = threading.Thread(target=target)
thread.start()
if sys.argv[1] == "child":
    signal.signal(signal.SIGCHLD, lambda *arguments: send_late())
subprocess.Popen(["sleep", "3" if sys.argv[1] == "child" else "infinity"])
libc, native_thread, semaphore = ctypes.CDLL(None), ctypes.c_ulong(), (ctypes.c_long * 4)()
libc.pthread_create(ctypes.byref(native_thread), None, libc.sem_wait, semaphore)
threading.Thread(target=libc.pthread_join, args=(native_thread, None)).start()
try:
    print(cluster.receive_message()[1].decode(), flush=True)
    thread.join(None if target is send_late else 0)
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
os._exit(0)
"""


@pytest.mark.parametrize("sender", ["none", "thread", "alarm", "child"])
def test_receives_of_orphans_fail_only_if_no_thread_can_send(shared_pool, sender):
    expected = "EHOSTDOWN" if sender == "none" else "received"
    command = [sys.executable, "-c", ORPHANED_RECEIVERS, sender]
    fork_id = shared_pool.run_command("run", "--", *command).stdout.strip()
    shared_pool.run_command("wait", fork_id, "--timeout=60")
    assert shared_pool.run_command("logs", fork_id).stdout.count(expected) == 2


EXITED_NESTED_PARENT = """
import errno, os, time, flockfork
cluster = flockfork.fork(1, timeout=60)
if cluster.is_clone:
    if flockfork.fork(1, timeout=60).is_clone:
        while not os.path.exists("received"):
            time.sleep(0.05)
    os._exit(0)
try:
    cluster.receive_message()
except OSError as error:
    print(errno.errorcode[error.errno])
os.mkdir("received")
"""


def test_exited_clone_that_serves_a_nested_fork_is_no_sender(shared_pool, tmp_path):
    command = ["run", "--", sys.executable, "-c", EXITED_NESTED_PARENT]
    assert shared_pool.run_command(*command, cwd=tmp_path).stdout == "EHOSTDOWN\n"


def test_cancelled_receive_is_no_part_of_a_deadlock(shared_pool):
    shared_pool.run_command("wait", shared_pool.run_guest("cancelled_receiver").stdout.strip())
