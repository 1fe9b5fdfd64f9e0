"""A host whose link cannot keep up with the page stream."""

import json
import math
import subprocess
from pathlib import Path

import pytest
from link_schedules import MAX_COPIES_PER_CLONE, LinkChange, Schedule, run_schedule
from local_pool import BUILD_DIRECTORY, wait_until

BENCHMARK_PATH = Path(__file__).parents[2] / "bench" / "fork_benchmark.py"
LINK_MBIT = 80


def repair_link_of_removed_host(create_pool, min_received_bytes):
    """Repairs it once a healthy host has `min_received_bytes`. Returns the server's log."""
    pool = create_pool(4, link_mbit=LINK_MBIT)
    pool.set_link("host3", link_mbit=LINK_MBIT // 10)
    command = [BENCHMARK_PATH, f"--build-directory={BUILD_DIRECTORY}", "--existing-pool"]
    command += [f"--link-mbit={LINK_MBIT}", "--clones=3", "--index-mib=64"]
    with subprocess.Popen(command, env=pool.environment, stdout=subprocess.PIPE) as benchmark:
        wait_until(lambda: "leaves the group" in pool.read_daemon_log("host0"))
        wait_until(lambda: pool.get_traffic()["host1"]["received_bytes"] > min_received_bytes)
        pool.set_link("host3", link_mbit=LINK_MBIT)
        output, _ = benchmark.communicate(timeout=300)
    assert json.loads(output)["is_verified"]
    return pool.read_daemon_log("host0")


def test_removed_host_rejoins_the_group_if_its_link_recovers_at_once(create_pool):
    # The host lacks so little that it can catch up before it rejoins.
    assert "rejoins the group" in repair_link_of_removed_host(create_pool, min_received_bytes=0)


def test_removed_host_rejoins_the_group_before_it_has_caught_up(create_pool):
    log = repair_link_of_removed_host(create_pool, min_received_bytes=12 << 20)
    assert "rejoins the group: is_catching_up=true" in log


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_healthy_clones_finish_while_one_link_stays_at_5_mbit(create_pool, transport):
    pool = create_pool(5, transport=transport, link_mbit=1000)
    # The slow host would need over 300 s for the image.
    change = LinkChange(seconds=0.3, host_index=2, kind="rate", value=5)
    schedule = Schedule(transport, clone_count=4, link_mbit=1000, image_mib=256, changes=(change,))
    figures = run_schedule(pool, schedule, timeout_seconds=60)
    assert math.isfinite(figures.finish_seconds)
    assert figures.copies_per_clone <= MAX_COPIES_PER_CLONE
