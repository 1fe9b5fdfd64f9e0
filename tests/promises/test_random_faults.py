"""Short seeded episodes of the promise check."""

import shutil
import tempfile
from pathlib import Path

import pytest

from promises.history import DEFAULT_SLACK_SECONDS, History, read_events
from promises.local_check import LocalOptions, start_local_check
from promises.rules import find_violations
from promises.summary import count_coverage


def run_checked_episode(transport, profile, max_image_mib, tmp_path, **overrides):
    sizes = {"host_count": 6, "job_count": 3, "episode_seconds": 15}
    # Other tests load the machine, and the suite cannot wait for the periodic disk audit.
    sizes |= {"slack_seconds": DEFAULT_SLACK_SECONDS, "accelerates_disk_audit": True}
    options = LocalOptions(transport, max_image_mib=max_image_mib, **(sizes | overrides))
    # Guests of other users could not reach a history in tmp_path.
    with start_local_check(options) as check, tempfile.TemporaryDirectory() as directory:
        try:
            history = check.run_episode(f"1-{transport}", profile, Path(directory))
        finally:
            shutil.copytree(directory, tmp_path, dirs_exist_ok=True)
    violations = list(find_violations(history))
    assert not violations, "\n".join([f"history and logs: {tmp_path}", *map(str, violations)])
    return count_coverage(history)


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_promises_hold_under_random_faults(transport, tmp_path):
    assert run_checked_episode(transport, "mixed", 8, tmp_path)["commit ok"] > 0


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_repeat_forks_keep_the_promises_under_random_faults(transport, tmp_path):
    coverage = run_checked_episode(transport, "repeat-partial", 24, tmp_path)
    assert coverage["clones that map a host image"] > 0
    assert coverage["paging inherited_pages"] > 0


def test_tasks_keep_the_promises_under_random_faults(tmp_path):
    assert run_checked_episode("multicast", "tasks-mixed", 8, tmp_path)["task outputs"] > 0


def test_backlog_keeps_the_promises_under_random_faults(tmp_path):
    """Six jobs at a time start with every interface, resident parents included."""
    overrides = {"has_backlog": True, "job_count": 6, "episode_seconds": 9}
    coverage = run_checked_episode("relay", "backlog-partial", 24, tmp_path, **overrides)
    assert coverage["backlog resident ok"] > 0 and coverage["task outputs"] > 0


def test_nested_fork_keeps_the_promises_without_a_fault(create_pool, create_client):
    """In an episode, faults would excuse a nested fork that always fails."""
    client = create_client(create_pool(3))
    attempt = {"edits_image": True, "second_scan": {"read_count": 256}}
    plan = {"clone_count": 2, "timeout_ms": 60_000, "attempts": [[attempt]]}
    client.run_job("job", {"forks": [plan | {"nested_forks": [plan]}]})
    client.audit_forks()
    history = History(read_events(client.history_directory))
    assert [str(violation) for violation in find_violations(history)] == []
    assert [fork.audit["state"] for fork in history.forks] == ["succeeded"] * 2
