"""flockfork.map leaves no result and no clone, however its parent ends."""

import glob
import signal
import sys

import pytest
from local_pool import wait_until

# Clone 1 commits at once, and clone 2 once the file sys.argv[1] exists, with 1 / its content.
SCRIPT = """
import os, pathlib, sys, time
import flockfork

def read_inverse(path):
    while path and not os.path.exists(path):
        time.sleep(0.01)
    return path and 1 / int(pathlib.Path(path).read_text())

try:
    outcome = flockfork.map(read_inverse, [None, sys.argv[1]], clone_count=2, timeout=60)
except BaseException as error:
    outcome = error  # Its traceback refers to the handle.
print(type(outcome).__name__, flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("outcome", ["list", "ZeroDivisionError", "KeyboardInterrupt", ""])
def test_python_map_deletes_its_results(create_pool, tmp_path, outcome):
    pool = create_pool(3)
    parent = pool.start_command(
        "run", "--", sys.executable, "-c", SCRIPT, tmp_path / "divisor",
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )

    def count_replicas():
        return len(glob.glob(f"{pool.directory}/host*/data/*/*/result-*"))

    wait_until(lambda: count_replicas() == 2)
    if outcome in ("list", "ZeroDivisionError"):
        (tmp_path / "partial").write_text("1" if outcome == "list" else "0")
        (tmp_path / "partial").rename(tmp_path / "divisor")
    else:
        parent.send_signal(signal.SIGINT if outcome else signal.SIGKILL)
    assert parent.stdout.readline().strip() == outcome
    wait_until(lambda: count_replicas() == 0)
    fork_id = pool.read_json("forks")[0]["fork_id"]
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
