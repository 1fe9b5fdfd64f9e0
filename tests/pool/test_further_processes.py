"""ff_start_process and ff_wait_process."""

import pytest


@pytest.mark.emulated
def test_further_processes_start_from_the_fork_instant(shared_pool):
    parent = shared_pool.run_guest("further_processes", check=False)
    logs = shared_pool.run_command("logs", parent.stdout.strip()).stdout
    assert parent.returncode == 0, parent.stderr + logs
