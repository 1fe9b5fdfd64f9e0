"""flockfork.map leaves no clone, however its parent ends."""

import glob
import signal
import sys

import pytest
from local_pool import wait_until

# Item 0 finishes at once, and item 1 once the file sys.argv[1] exists, with 1 / its content.
SCRIPT = """
import os, pathlib, sys, time
import flockfork

def read_inverse(path):
    if path:
        pathlib.Path(path + ".started").touch()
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
def test_python_map_ends_its_clones(create_pool, tmp_path, outcome):
    pool = create_pool(3)
    parent = pool.start_command(
        "run", "--", sys.executable, "-c", SCRIPT, tmp_path / "divisor",
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    wait_until((tmp_path / "divisor.started").exists)
    if outcome in ("list", "ZeroDivisionError"):
        (tmp_path / "partial").write_text("1" if outcome == "list" else "0")
        (tmp_path / "partial").rename(tmp_path / "divisor")
    else:
        parent.send_signal(signal.SIGINT if outcome else signal.SIGKILL)
    assert parent.stdout.readline().strip() == outcome
    fork_id = pool.read_json("forks")[0]["fork_id"]
    wait_until(lambda: pool.read_json("inspect", fork_id)["phase"] == "finished")
    assert not glob.glob(f"{pool.directory}/host*/data/*/*/result-*")
