"""Tasks on a host whose disk is full."""

import sys

from local_pool import wait_until

PROGRAM = """
import flockfork, pathlib, time
def create_value(item):
    pathlib.Path("started").touch()
    while not pathlib.Path("continue").exists():
        time.sleep(0.05)
    return bytes(100 << 20)
print(len(flockfork.map(create_value, [0], 1, max_attempts=1)[0]))
"""


def test_output_that_does_not_fit_is_computed_on_another_host(create_pool, tmp_path):
    pool = create_pool(3, disk_mib=512, settings={"memory_limit_mib": 640})
    parent = pool.start_command("run", "--", sys.executable, "-c", PROGRAM, cwd=tmp_path)
    wait_until((tmp_path / "started").exists)
    (fork,) = pool.read_json("forks")
    pool.inject_fault(pool.read_json("inspect", fork["fork_id"])["members"][0]["host"], "fill-disk")
    (tmp_path / "continue").touch()
    output, errors = parent.communicate(timeout=120)
    assert output == f"{100 << 20}\n", errors
