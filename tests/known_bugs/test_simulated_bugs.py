"""Expected failures that need the simulator."""

import json
import subprocess

import pytest
from local_pool import BUILD_DIRECTORY


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="see the known issues in README.md")
def test_slow_links_overflow_queues():
    options = "--clones 8 --image-mib 4 --link-mbit 2 --server-link-factor 500 --mtu 1500"
    output = subprocess.check_output([BUILD_DIRECTORY / "bin/page_simulator", *options.split()])
    assert json.loads(output)["server_copies"] <= 2
