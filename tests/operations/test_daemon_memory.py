"""The memory that guests can make a daemon use, and its accounting."""

import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest
from local_pool import wait_until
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
OOM_SCORE_SCRIPT = """
import flockfork
print(*flockfork.map(lambda path: int(open(path).read()), ["/proc/self/oom_score_adj"], timeout=60))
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
    pool.run_command("run", "--", sys.executable, "-c", CONCURRENT_CALLS_SCRIPT)
    assert pool.read_peak_memory_mib("host0") < MEMORY_LIMIT_MIB


def test_admission_does_not_add_the_cache_to_the_available_memory(create_pool, tmp_path):
    pool = create_pool(2, disk_mib=16)  # This option gives the pool its own mount namespace.
    fork = ScriptedFork(pool, 1, image_mib=64)
    fork.post_command(1, "verify 0 /")
    assert fork.join_clones() == 1
    wait_until(lambda: fork.inspect_fork()["phase"] == "finished")

    namespace = f"/proc/{pool.get_daemon_pid('host1')}/ns/mnt"
    assert not os.path.samefile(namespace, "/proc/self/ns/mnt")
    (tmp_path / "meminfo").write_text("MemAvailable:   4096 kB\n")
    mount_command = ["mount", "--bind", tmp_path / "meminfo", "/proc/meminfo"]
    subprocess.run(["nsenter", f"--mount={namespace}", *mount_command], check=True)
    refused = ScriptedFork(pool, 1, timeout_ms=2000)
    assert refused.status == -errno.EAGAIN
    assert "MiB needed, 4 MiB free" in refused.text


@pytest.mark.emulated
def test_daemon_lowers_its_oom_score_and_clones_do_not_inherit_it(create_pool):
    pool = create_pool(2)
    score_path = Path(f"/proc/{pool.get_daemon_pid('host1')}/oom_score_adj")
    if subprocess.run(["choom", "-n", "-900", "true"], capture_output=True).returncode == 0:
        assert score_path.read_text() == "-900\n"
    else:  # A container can lack CAP_SYS_RESOURCE.
        assert "cannot lower oom_score_adj" in pool.read_daemon_log("host1")
        score_path.write_text("123")
    assert pool.run_command("run", "--", sys.executable, "-c", OOM_SCORE_SCRIPT).stdout == "0\n"


def test_small_tasks_stay_within_the_buffer_share(create_pool):
    pool = create_pool(1, settings={"memory_limit_mib": 128})
    initial_mib = pool.read_peak_memory_mib("host0")
    pool.run_guest("small_tasks")
    assert pool.read_peak_memory_mib("host0") - initial_mib < 64
