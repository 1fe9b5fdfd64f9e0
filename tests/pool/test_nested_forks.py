"""Forks whose parent is a clone."""

import os
import sys

import pytest
from local_pool import wait_until
from test_repeated_forks import list_snapshots

SETTINGS = {"transport.prefetch": False, "source_timeout_seconds": 10}


@pytest.mark.parametrize("ending", ["fail", "kill", "queue_end"])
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


def test_nested_clone_outlives_the_removal_of_the_outer_fork(create_pool, tmp_path):
    pool = create_pool(4, settings=SETTINGS | {"standby": False})
    parent = pool.run_command("run", "--", sys.executable, "-c", RESTARTED_PARENT, cwd=tmp_path)
    pool.run_command("wait", parent.stdout.strip())
    pool.run_command("remove", parent.stdout.strip())
    wait_until(lambda: not list_snapshots(pool))
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())


# The same for a file that the outer fork serves, and that exceeds the host's cache.
FILE_PARENT = """
import hashlib, os, pathlib, time, flockfork
digest = hashlib.sha256(pathlib.Path("input").read_bytes()).digest()
file = open("input", "rb", buffering=0)
os.unlink("input")
time.sleep(1)  # A fork copies a file that has only just changed.
outer = flockfork.fork(1, timeout=60)
if not outer.is_clone:
    print(outer.fork_id)
elif not os.path.exists("fork_id"):
    nested = flockfork.fork(1, timeout=60, max_attempts=1)
    if not nested.is_clone:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        pathlib.Path("fork_id").write_text(nested.fork_id)
        os._exit(1)
    while not os.path.exists("start"):
        time.sleep(0.05)
    os._exit(hashlib.sha256(file.read()).digest() != digest)
"""


def test_nested_clone_reads_a_file_of_the_ended_outer_fork(create_pool, tmp_path):
    settings = {"standby": False, "cache.limit_mib": 8, "trust_file_timestamps": True}
    pool = create_pool(4, settings=SETTINGS | settings)
    (tmp_path / "input").write_bytes(os.urandom((64 << 20) + 1))
    parent = pool.run_command("run", "--", sys.executable, "-c", FILE_PARENT, cwd=tmp_path)
    pool.run_command("wait", parent.stdout.strip())
    wait_until(lambda: not list_snapshots(pool))
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())


def test_nested_clone_outlives_the_kill_of_the_running_clone_that_forked_it(create_pool, tmp_path):
    pool = create_pool(4, settings=SETTINGS | {"standby": False})
    script = RESTARTED_PARENT.replace("os._exit(1)", "open('forked', 'w').close(); time.sleep(600)")
    outer_id = pool.run_command("run", "--", sys.executable, "-c", script, cwd=tmp_path).stdout
    wait_until((tmp_path / "forked").exists)
    assert "needs its pages" in pool.run_command("remove", outer_id.strip(), check=False).stderr
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())
    pool.run_command("remove", outer_id.strip())


def test_removal_is_refused_while_a_killed_clones_host_fetches_the_image(create_pool, tmp_path):
    pool = create_pool(4, settings={"transport.prefetch": False, "standby": False})
    script = RESTARTED_PARENT.replace("os._exit(1)", "open('forked', 'w').close(); time.sleep(600)")
    outer_id = pool.run_command("run", "--", sys.executable, "-c", script, cwd=tmp_path).stdout
    wait_until((tmp_path / "forked").exists)
    pool.add_input_rules("host0", "ip protocol udp drop")  # The memory server gets no request.
    assert "needs its pages" in pool.run_command("remove", outer_id.strip(), check=False).stderr
    pool.delete_input_rules("host0")
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())
    pool.run_command("remove", outer_id.strip())


@pytest.mark.parametrize("ending", ["os._exit(0)", "outer.commit_result(b''); time.sleep(600)"])
def test_removal_of_the_outer_fork_is_refused_while_a_nested_clone_runs(
    create_pool, tmp_path, ending
):
    pool = create_pool(4, settings=SETTINGS | {"standby": False})
    script = RESTARTED_PARENT.replace("os._exit(1)", ending)
    outer_id = pool.run_command("run", "--", sys.executable, "-c", script, cwd=tmp_path).stdout
    pool.run_command("wait", outer_id.strip())
    assert "needs its pages" in pool.run_command("remove", outer_id.strip(), check=False).stderr
    (tmp_path / "start").touch()
    pool.run_command("wait", (tmp_path / "fork_id").read_text())
    pool.run_command("remove", outer_id.strip())
