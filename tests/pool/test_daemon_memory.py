"""The memory that guests can make a daemon use, and its accounting."""

import sys

from local_pool import BUILD_DIRECTORY
from scripted_fork import LONG_TIMEOUT_MS, ScriptedFork

MEMORY_LIMIT_MIB = 256
# Each of 32 threads of the parent has a call with 16 MiB in progress.
CONCURRENT_CALLS_SCRIPT = """
import os
from concurrent.futures import ThreadPoolExecutor
import flockfork

data = os.urandom(16 << 20)
with flockfork.fork(1, timeout=60) as cluster:
    if cluster.is_clone:
        assert all(cluster.receive_message() == (0, data) for _ in range(32))
        cluster.commit_result(data)
    else:
        list(ThreadPoolExecutor(32).map(lambda _: cluster.send_message(1, data), range(32)))
assert all(ThreadPoolExecutor(32).map(lambda _: cluster.read_result(1) == data, range(32)))
"""


def test_unread_messages_stay_within_the_memory_limit_and_block_no_other_fork(create_pool):
    pool = create_pool(2, settings={"memory_limit_mib": MEMORY_LIMIT_MIB})
    forks = [ScriptedFork(pool, 1) for _ in range(3)]
    for fork in forks:
        fork.post_command(1, "send_large 8")
        fork.post_command(1, f"barrier {LONG_TIMEOUT_MS}")
        assert fork.call_parent(f"barrier {LONG_TIMEOUT_MS}") == (0, "")
    assert pool.read_peak_memory_mib("host0") < MEMORY_LIMIT_MIB
    for fork in reversed(forks):
        assert [fork.call_parent("receive_large 0")[0] for _ in range(8)] == list(range(8))
        assert [fork.receive_answer() for _ in range(2)] == [(8, ""), (0, "")]
    assert not list((pool.get_data_directory("host0") / "temporary").iterdir())


def test_concurrent_senders_stay_within_the_memory_limit(create_pool):
    pool = create_pool(13, settings={"memory_limit_mib": MEMORY_LIMIT_MIB})
    fork = ScriptedFork(pool, 12)
    for clone_id in range(1, 13):
        fork.post_command(clone_id, "send_large 1")
        fork.post_command(clone_id, f"barrier {LONG_TIMEOUT_MS}")
    assert fork.call_parent(f"barrier {LONG_TIMEOUT_MS}") == (0, "")
    assert pool.read_peak_memory_mib("host0") < MEMORY_LIMIT_MIB


def test_concurrent_calls_stay_within_the_memory_limit(create_pool):
    pool = create_pool(2, settings={"memory_limit_mib": MEMORY_LIMIT_MIB})
    pool.environment["PYTHONPATH"] = str(BUILD_DIRECTORY / "lib/python3/dist-packages")
    pool.run_command("run", "--", sys.executable, "-c", CONCURRENT_CALLS_SCRIPT)
    assert pool.read_peak_memory_mib("host0") < MEMORY_LIMIT_MIB
