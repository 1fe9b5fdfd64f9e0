"""Shows that the rules accept a correct run of tasks, and that each defect trips its rule."""

import copy
import errno

import pytest

from promises.history import History, read_events
from promises.rules import find_violations
from promises.summary import count_coverage

TASKS = {
    "task_count": 40,
    "max_input_size": 1 << 20,
    "max_output_size": 1 << 20,
    "window_size": 64 << 20,
    "thread_count": 2,
    "crashing_ids": [20],
    "slow_percent": 20,
    "slow_run_us": 500_000,
}


def record_fork(pool, create_client, plan):
    client = create_client(pool)
    client.run_job("job", {"forks": [plan | {"timeout_ms": 60_000}]})
    client.observe_fork(pool.read_json("forks")[-1]["fork_id"], 60, is_audit=True)
    return read_events(client.history_directory)


@pytest.fixture(scope="module")
def correct_events(shared_pool, create_client):
    return record_fork(shared_pool, create_client, {"clone_count": 3, "tasks": TASKS})


def test_tasks_keep_the_promises_without_a_fault(correct_events):
    history = History(correct_events)
    assert [str(violation) for violation in find_violations(history)] == []
    coverage = count_coverage(history)
    assert (coverage["task outputs"], coverage["task_output ECANCELED"]) == (39, 1)


@pytest.mark.parametrize("stdout_is_result", [False, True])
def test_clone_that_ends_with_its_queue_before_its_commit_has_failed(
    shared_pool, create_client, stdout_is_result
):
    plan = {
        "tasks": {"task_count": 1, "window_size": 1},
        "stdout_is_result": stdout_is_result,
        "attempts": [[{"sleep_ms": 3_600_000}]],
    }
    history = History(record_fork(shared_pool, create_client, plan))
    assert [str(violation) for violation in find_violations(history)] == []
    assert history.find_event("join")["result"] == 0


# Each case changes the first event that has the kind and the selector's fields.
@pytest.mark.parametrize(
    "kind, selector, changes, expected_rule",
    [
        ("task_submit", {"task_id": 1}, {"result": 2}, "check_task_inputs"),
        ("task_claim", {"task_id": 1}, {"task_id": 2}, "check_task_inputs"),
        ("task_output", {"task_id": 1}, {"digest": "16:0"}, "check_task_outputs"),
        ("task_output", {"task_id": 1}, {"task_id": 0}, "check_single_task_output"),
        ("task_output", {"task_id": 39}, {"kind": "lost"}, "check_single_task_output"),
        ("task_output", {"task_id": 1}, {"task_id": 2}, "check_task_order"),
        ("task_output", {"task_id": 1}, {"result": -errno.ECANCELED}, "check_task_cancellation"),
        ("task_output", {"result": 0}, {"result": -errno.EHOSTDOWN}, "check_errors"),
        ("task_submit", {}, {"result": -errno.EHOSTDOWN}, "check_task_job_survives"),
        ("task_claim", {"result": 0}, {"time": 0}, "check_end_of_claims"),
    ],
)
def test_altered_task_event_is_caught(correct_events, kind, selector, changes, expected_rule):
    events = copy.deepcopy(correct_events)
    History(events).find_event(kind, **selector).update(changes, error="text")
    assert expected_rule in {violation.rule for violation in find_violations(History(events))}
