"""A host whose link cannot keep up with the page stream."""

import json
import subprocess
from pathlib import Path

from local_pool import BUILD_DIRECTORY, wait_until

BENCHMARK_PATH = Path(__file__).parents[2] / "bench" / "fork_benchmark.py"
LINK_MBIT = 80


def test_removed_host_rejoins_the_group_before_it_has_caught_up(create_pool):
    pool = create_pool(4, link_mbit=LINK_MBIT)
    pool.set_link("host3", link_mbit=LINK_MBIT // 10)
    command = [BENCHMARK_PATH, f"--build-directory={BUILD_DIRECTORY}", "--existing-pool"]
    command += [f"--link-mbit={LINK_MBIT}", "--clones=3", "--index-mib=64"]
    with subprocess.Popen(command, env=pool.environment, stdout=subprocess.PIPE) as benchmark:
        wait_until(lambda: "leaves the group" in pool.read_daemon_log("host0"))
        pool.set_link("host3", link_mbit=LINK_MBIT)
        output, _ = benchmark.communicate(timeout=300)
    assert json.loads(output)["is_verified"]
    assert "rejoins the group: is_catching_up=true" in pool.read_daemon_log("host0")
