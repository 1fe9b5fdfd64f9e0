"""Forks whose parent is a clone."""

import sys

import pytest
from local_pool import wait_until
from test_repeated_forks import list_snapshots

SETTINGS = {"transport.prefetch": False, "source_timeout_seconds": 10}


@pytest.mark.parametrize("ending", ["fail", "kill"])
def test_nested_clone_outlives_the_clone_that_forked_it(create_pool, tmp_path, ending):
    pool = create_pool(3, settings=SETTINGS)
    fork_id = pool.run_guest("late_reader", ending, tmp_path / "start").stdout.strip()
    (tmp_path / "start").touch()
    pool.run_command("wait", fork_id)
    wait_until(lambda: not any(host["clone_count"] for host in pool.read_json("hosts")))


# The first attempt forks and fails without having read `data`, and the second one succeeds.
RESTARTED_PARENT = """
import hashlib, os, time, flockfork
data = os.urandom(32 << 20)
digest = hashlib.sha256(data).digest()
outer = flockfork.fork(1, timeout=60)
if not outer.is_clone:
    print(outer.fork_id)
elif not os.path.exists("fork_id"):
    nested = flockfork.fork(1, timeout=60, max_attempts=1)
    if not nested.is_clone:
        with open("fork_id", "w") as file:
            file.write(nested.fork_id)
        os._exit(1)
    while not os.path.exists("start"):
        time.sleep(0.05)
    os._exit(hashlib.sha256(data).digest() != digest)
"""


def test_nested_clone_outlives_the_outer_fork(create_pool, tmp_path):
    pool = create_pool(4, settings=SETTINGS | {"standby": False})
    parent = pool.run_command("run", "--", sys.executable, "-c", RESTARTED_PARENT, cwd=tmp_path)
    pool.run_command("wait", parent.stdout.strip())
    wait_until(lambda: not list_snapshots(pool))
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())


def test_removal_of_the_outer_fork_is_refused_while_a_nested_clone_runs(create_pool, tmp_path):
    pool = create_pool(4, settings=SETTINGS | {"standby": False})
    script = RESTARTED_PARENT.replace("os._exit(1)", "os._exit(0)")
    outer_id = pool.run_command("run", "--", sys.executable, "-c", script, cwd=tmp_path).stdout
    pool.run_command("wait", outer_id.strip())
    assert "needs its pages" in pool.run_command("remove", outer_id.strip(), check=False).stderr
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())
    pool.run_command("remove", outer_id.strip())
