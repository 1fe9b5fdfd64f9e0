"""The standard streams of clones, and their logs."""

import errno
import subprocess
import sys

import pytest
from local_pool import wait_until

LONG_LOG_GUEST = """
import flockfork, time
with flockfork.fork(1, max_attempts=1, timeout=60) as cluster:
    if cluster.is_clone:
        print("x" * 2_000_000 + "last line", flush=True)
        cluster.send_message(0, b"")
        time.sleep(600)
    cluster.receive_message()
    print(cluster.fork_id, flush=True)
"""


@pytest.mark.parametrize("action", ["restart", "kill-daemon"])
def test_tail_of_a_log_survives_the_end_of_its_daemon(create_pool, action):
    pool = create_pool(2, settings={"max_log_mib": 1})
    parent = pool.start_command("run", "--", sys.executable, "-c", LONG_LOG_GUEST)
    fork_id = parent.stdout.readline().strip()

    def has_tail():
        log = pool.run_command("logs", fork_id, 1, check=False).stdout
        return log.endswith("last line\n") and log.count("bytes omitted") == 1

    if action == "kill-daemon":
        wait_until(has_tail)
        pool.inject_fault("host1", action)
    pool.inject_fault("host1", "restart")
    wait_until(has_tail)


@pytest.mark.parametrize("command", ["hosts", "forks --json", "top --once"])
def test_listing_fails_if_it_cannot_be_written(shared_pool, command):
    with open("/dev/full", "w") as output:
        result = shared_pool.run_command(*command.split(), stdout=output, check=False)
    assert (result.returncode, result.stderr) == (1, "flockfork: cannot write to standard output\n")


def test_clone_of_an_ordinary_user_opens_its_output_streams_by_name(shared_pool):
    assert shared_pool.run_guest("clone_streams", "open_output").stdout == "result"


def test_standard_input_cannot_be_reopened_in_a_clone_or_its_clone(shared_pool):
    parent = shared_pool.start_guest("clone_streams", "open_input")  # Its input stays open.
    assert parent.stdout.read() == "result", parent.stderr.read()


def test_ambiguous_duplicate_is_refused_if_standard_output_is_the_result(shared_pool):
    assert shared_pool.run_guest("clone_streams", "duplicate").stdout == "result"
    output = shared_pool.run_guest("clone_streams", "duplicate", stderr=subprocess.STDOUT).stdout
    assert output.startswith(f"{-errno.ENOTSUP} ") and "descriptor 9 " in output


@pytest.mark.parametrize("kind", ["pipe", "socket"])
def test_standard_output_that_the_parent_reads_is_refused_as_the_result(shared_pool, kind):
    output = shared_pool.run_guest("clone_streams", kind).stderr
    assert output.startswith(f"{-errno.ENOTSUP} ") and "other end" in output


@pytest.mark.parametrize("mode", ["closed", "reopened"])
def test_standard_output_that_would_miss_the_result_is_refused(shared_pool, mode):
    output = shared_pool.run_guest("clone_streams", mode, stdout=subprocess.DEVNULL).stderr
    assert output.startswith(f"{-errno.ENOTSUP} ") and "standard output" in output
