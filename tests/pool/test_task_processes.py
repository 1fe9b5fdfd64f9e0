"""ff_start_process and ff_wait_process."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest


@pytest.mark.emulated
def test_task_processes_start_from_the_fork_instant(shared_pool):
    parent = shared_pool.run_guest("task_processes", check=False)
    logs = shared_pool.run_command("logs", parent.stdout.strip()).stdout
    assert parent.returncode == 0, parent.stderr + logs


def list_children(pid):
    children = []
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return children


def test_task_processes_start_although_their_restores_are_stopped(create_pool):
    pool = create_pool(2)
    daemon_pid = pool.get_daemon_pid("host1")
    for _ in range(5):
        parent = pool.start_guest("task_processes")
        parent.stdout.readline()  # The clone itself is restored.
        stopped_pids = set()
        # Fewer stops than one start has tries.
        while parent.poll() is None and len(stopped_pids) < 15:
            pids = {pid for init in list_children(daemon_pid) for pid in list_children(init)}
            for pid in sorted(pids - stopped_pids)[-1:]:
                stopped_pids.add(pid)
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP)
                    time.sleep(0.005)
                    os.kill(pid, signal.SIGCONT)
        assert parent.wait(timeout=120) == 0, parent.stderr.read()
