"""Forks whose parent is a clone."""

import pytest
from local_pool import wait_until

SETTINGS = {"transport.prefetch": False, "source_timeout_seconds": 10}


@pytest.mark.parametrize("ending", ["fail", "kill"])
def test_nested_clone_outlives_the_clone_that_forked_it(create_pool, tmp_path, ending):
    pool = create_pool(3, settings=SETTINGS)
    fork_id = pool.run_guest("late_reader", ending, tmp_path / "start").stdout.strip()
    (tmp_path / "start").touch()
    pool.run_command("wait", fork_id)
    wait_until(lambda: not any(host["clone_count"] for host in pool.read_json("hosts")))
