"""ff_fork reports its timeout without waiting for hosts or etcd to acknowledge the cleanup.

Such a wait would delay every call by its whole timeout, so one punctual call refutes it.
"""

import sys

import pytest
from local_pool import wait_until

CANCELLATION_TIMEOUT_SECONDS = 0.3
ABORT_TIMEOUT_SECONDS = 1.0
STORES = "store0,store1,store2"
# Prints the seconds by which the call has outlasted its timeout, and its error.
SCRIPT = """
import flockfork, time
call_time = time.monotonic()
try:
    flockfork.fork(1, timeout=2)
except OSError as error:
    print(time.monotonic() - call_time - 2, error)
"""


@pytest.fixture
def pool(create_pool):
    """The only clone host keeps its lease, but answers no reservation."""
    pool = create_pool(2)
    pool.add_input_rules("host1", "tcp dport 7420 drop")
    return pool


def start_parent(pool):
    return pool.start_command("run", "--", sys.executable, "-c", SCRIPT)


def is_punctual(parent, max_delay_seconds):
    output, errors = parent.communicate(timeout=60)
    assert output, errors
    return "no answer" in output and float(output.split()[0]) < max_delay_seconds


def test_failed_fork_does_not_wait_for_a_silent_host(pool):
    wait_until(lambda: is_punctual(start_parent(pool), CANCELLATION_TIMEOUT_SECONDS))


def test_failed_fork_does_not_wait_for_etcd(pool):
    def count_records():
        arguments = ("get", "--prefix", "--keys-only", "/flockfork/summaries/")
        return len(pool.run_etcdctl("store0", *arguments).split())

    def is_punctual_without_etcd():
        record_count = count_records()
        parent = start_parent(pool)
        wait_until(lambda: parent.poll() is not None or count_records() > record_count)
        pool.inject_fault(STORES, "pause")
        result = is_punctual(parent, ABORT_TIMEOUT_SECONDS)
        pool.inject_fault(STORES, "resume")
        return result

    wait_until(is_punctual_without_etcd, timeout_seconds=120)
    wait_until(lambda: all(fork["state"] == "failed" for fork in pool.read_json("forks")))
