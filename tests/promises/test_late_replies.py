"""A call that timed out has no effect, even if its daemon answers after the library gave up."""

import os
import signal

import pytest


@pytest.mark.parametrize("call", ["barrier", "receive"])
def test_timed_out_call_has_no_effect(create_pool, call):
    pool = create_pool(2)
    parent = pool.start_guest("late_reply", call)
    assert parent.stdout.readline() == "ready\n"
    daemon_pid = pool.get_daemon_pid("host0")
    os.kill(daemon_pid, signal.SIGSTOP)
    parent.stdin.write("\n")
    parent.stdin.flush()
    assert parent.stdout.readline() == "timed out\n", parent.stderr.read()
    os.kill(daemon_pid, signal.SIGCONT)
    _, error = parent.communicate("\n", timeout=60)
    assert parent.returncode == 0, error
