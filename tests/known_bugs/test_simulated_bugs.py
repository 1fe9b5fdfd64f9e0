"""Expected failures that need the simulator."""

import json
import subprocess

import pytest
from local_pool import BUILD_DIRECTORY


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see docs/known-issues.md")
@pytest.mark.parametrize(
    "options",
    [
        "--clones 8 --image-mib 4 --link-mbit 2 --server-link-factor 500 --mtu 1500",
        "--clones 64 --image-mib 6 --link-mbit 30 --queue-ms 17 --multicast 0 --timeout-ms 4000"
        " --workload sequential",
    ],
    ids=["minimum_rate", "short_queues"],
)
def test_slow_links_overflow_queues(options):
    command = [BUILD_DIRECTORY / "bin/page_simulator", *options.split()]
    output = subprocess.run(command, stdout=subprocess.PIPE).stdout  # It fails at its timeout.
    assert json.loads(output)["server_copies"] <= 2
