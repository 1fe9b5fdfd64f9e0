"""Memory at the fork instant, hints, and forks that are refused."""

import errno
import json

import pytest
from local_pool import BUILD_DIRECTORY, wait_until


def expect_guest_succeeds(pool, name):
    result = pool.run_guest(name, check=False)
    logs = [pool.run_command("logs", fork_id).stdout for fork_id in result.stdout.split()]
    assert result.returncode == 0, result.stderr + "".join(logs)


def read_refusal(guest):
    name, text = guest.stdout.readline().split(maxsplit=1)
    return getattr(errno, name), text


def expect_next_fork_succeeds(pool, guest):
    stdout, stderr = guest.communicate("\n", timeout=120)
    assert guest.returncode == 0, stderr
    assert pool.read_json("inspect", stdout.strip())["state"] == "succeeded"
    wait_until(lambda: all(host["clone_count"] == 0 for host in pool.read_json("hosts")))
    assert "running" not in [fork["state"] for fork in pool.read_json("forks")]


def test_hello_example_sums_its_array(shared_pool):
    result = shared_pool.run_command("run", "--", BUILD_DIRECTORY / "bin" / "hello")
    assert result.stdout == f"sum = {sum(range(1_000_000))}\n"


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_clones_see_the_fork_instant_while_the_parent_overwrites_everything(create_pool, transport):
    expect_guest_succeeds(create_pool(4, transport=transport), "overwrite_memory")


@pytest.mark.parametrize("call", ["receive", "barrier", "barrier announced", "claim"])
def test_cancelled_call_consumes_nothing(shared_pool, call):
    assert shared_pool.run_guest("cancelled_calls", *call.split()).stdout


def test_hinted_ranges_read_as_zero_and_are_not_transferred(create_pool):
    pool = create_pool(4)
    expect_guest_succeeds(pool, "hints")
    # A standby copies the image, which includes the discarded range.
    traffic = pool.get_traffic()
    assert min(traffic[f"host{index}"]["received_bytes"] for index in (1, 2, 3)) < 32 << 20


def test_two_threads_fork_at_once(create_pool):
    expect_guest_succeeds(create_pool(4), "concurrent_forks")


def test_call_of_the_parent_waits_for_its_daemon_to_restart(create_pool):
    pool = create_pool(3)
    guest = pool.start_guest("read_across_restart")
    assert [guest.stdout.readline() for _ in range(2)][1] == "joined\n"
    pool.inject_fault("host0", "kill-daemon")
    print(file=guest.stdin, flush=True)
    pool.inject_fault("host0", "restart")
    assert guest.wait(timeout=120) == 0, guest.stderr.read()


def test_process_with_the_pid_of_an_exited_member_is_not_that_member(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("reused_pid")
    assert guest.stdout.readline() == "sent\n"
    pool.inject_fault("store0,store1,store2", "kill")
    print(file=guest.stdin, flush=True)
    assert guest.wait(timeout=120) == 0, guest.stderr.read()
    assert guest.stdout.readline() == "refused\n"


def test_too_few_hosts_gives_eagain(create_pool):
    pool = create_pool(3)
    guest = pool.start_guest("refused_fork", 3)
    error, text = read_refusal(guest)
    assert error == errno.EAGAIN
    assert "host" in text and "3" in text
    expect_next_fork_succeeds(pool, guest)


def test_listening_socket_gives_enotsup_and_is_named(create_pool):
    pool = create_pool(2)
    guest = pool.start_guest("refused_fork", 1, "listen")
    error, text = read_refusal(guest)
    assert error == errno.ENOTSUP
    assert "socket" in text
    expect_next_fork_succeeds(pool, guest)


def test_dead_daemon_is_named(create_pool):
    pool = create_pool(2)
    pool.inject_fault("host0", "kill-daemon")
    guest = pool.start_guest("refused_fork", 1)
    error, text = read_refusal(guest)
    assert error == errno.ECONNREFUSED
    assert "start flockforkd" in text


def test_lost_etcd_is_named_and_the_parent_forks_after_its_return(create_pool):
    pool = create_pool(2)
    pool.inject_fault("store0,store1,store2", "kill")
    guest = pool.start_guest("refused_fork", 1)
    assert "etcd" in read_refusal(guest)[1]
    pool.inject_fault("store0,store1,store2", "restart")

    def are_hosts_ready():
        result = pool.run_command("hosts", "--json", check=False)
        hosts = json.loads(result.stdout) if result.returncode == 0 else []
        return [host["state"] for host in hosts] == ["ready", "ready"]

    wait_until(are_hosts_ready)
    expect_next_fork_succeeds(pool, guest)


def test_timeout_during_the_fork_of_the_capture_child_is_reported_as_such(shared_pool):
    shared_pool.run_guest("late_capture_child")
