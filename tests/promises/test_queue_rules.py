"""Shows that the rules accept a correct elastic fork, and that each defect trips its rule."""

import copy
from datetime import UTC, datetime

import pytest

from promises.history import History
from promises.requests import FULL_POOL_SETTINGS
from promises.rules import find_violations
from promises.test_checker import get_violated_rules
from promises.test_task_rules import record_fork


@pytest.fixture(scope="module")
def elastic_events(shared_pool, create_client):
    plan = {"clone_count": 2, "is_elastic": True, "tasks": {"task_count": 4}}
    return record_fork(shared_pool, create_client, plan)


def test_elastic_fork_keeps_the_promises_without_a_fault(elastic_events):
    assert [str(violation) for violation in find_violations(History(elastic_events))] == []


# Each case changes every event that has the kind and the selector's fields.
@pytest.mark.parametrize(
    "kind, selector, changes, expected_rule",
    [
        ("member_start", {"member": 2}, {"clone_ids": [1]}, "check_elastic_clone_list"),
        ("clone_list", {"member": 0}, {"clone_ids": [1, 2, 3]}, "check_elastic_clone_list"),
        ("clone_list", {"member": 0}, {"clone_ids": []}, "check_elastic_clone_list"),
        ("clone_list", {"member": 1}, {"result": 1}, "check_elastic_clone_list"),
        ("inspect", {}, {"kind": "lost"}, "check_failed_fork"),
        ("task_claim", {"result": 0}, {"time": 0}, "check_end_of_claims"),
    ],
)
def test_altered_elastic_event_is_caught(elastic_events, kind, selector, changes, expected_rule):
    events = copy.deepcopy(elastic_events)
    for event in History(events).find_events(kind, **selector):
        event.update(changes)
    assert expected_rule in get_violated_rules(events)


def describe_job(job, hosts=("a",), times=(0, 0), status=0, error="", **request):
    """Returns the events of a map job on host "submitter" whose clones run until time 100."""
    created_at, admitted_at, ended_at = (
        datetime.fromtimestamp(seconds, UTC).isoformat() for seconds in (*times, 100)
    )
    member = {"state": "succeeded", "started_at": admitted_at, "ended_at": ended_at}
    member |= {"failure_reason": ""}
    report = {"fork_id": f"fork-{job}", "label": job, "command": "", "state": "succeeded"}
    report |= {"owner_uid": 0, "created_at": created_at, "admitted_at": admitted_at}
    report |= {"parent_host": "submitter", "memory_servers": [], "filling_standbys": []}
    report |= {"phase": "finished", "finished_at": ended_at}
    report["members"] = [
        member | {"clone_id": clone_id, "host": host, "earlier_attempts": []}
        for clone_id, host in enumerate(hosts, start=1)
    ]
    defaults = dict.fromkeys(("uid", "core_count", "memory_mib", "queue_timeout_seconds"), 0)
    defaults |= {"interface": "map", "parent_name": "", "clone_count": 2, "clone_hosts": []}
    digests = dict.fromkeys(("digest", "expected_digest", "failure_digest"), "")
    return [
        {"kind": "request", "job": job, **defaults, **request},
        {"kind": "job_start", "job": job, "host": "submitter"},
        {"kind": "job_exit", "job": job, "status": status, "error": error},
        {"kind": "map", "job": job, "status": status, "call_time": 0, "time": 100, **digests},
        {"kind": "inspect", "is_audit": True, "status": 0, "time": 101, "report": report},
    ]


@pytest.mark.parametrize(
    "first, second, expected_rules",
    [
        ({"core_count": 3, "memory_mib": 1200}, {"memory_mib": 800}, set()),
        ({"core_count": 4}, {}, {"check_stated_resources"}),
        ({"memory_mib": 1200}, {"memory_mib": 1200}, {"check_stated_resources"}),
        ({"clone_hosts": ["b"]}, {}, {"check_clone_hosts"}),
        ({"uid": 1}, {}, {"check_clone_hosts"}),
        ({"hosts": "abc"}, {}, {"check_fork_width"}),
        ({"hosts": "bb"}, {}, {"check_fork_width"}),
        ({"times": (0, 20)}, {"times": (10, 10)}, {"check_queue_order"}),
        ({"times": (0, 20), "queue_timeout_seconds": 9}, {}, {"check_queue_timeout"}),
    ],
)
def test_wrong_admission_is_caught(first, second, expected_rules):
    events = describe_job("first", **first) + describe_job("second", **second)
    events.append({"kind": "settings", **FULL_POOL_SETTINGS})
    assert get_violated_rules(events) == expected_rules


@pytest.mark.parametrize(
    "host, action, queue_timeout_seconds, is_violation",
    [
        ("submitter", "kill", 0, False),
        ("submitter", "kill-daemon", 0, True),
        ("a", "kill", 100, False),
        ("a", "kill", 101, True),
    ],
)
def test_job_failure_needs_a_cause(host, action, queue_timeout_seconds, is_violation):
    error = "the queue timeout of 100 s expired"
    events = describe_job("job", status=1, error=error, queue_timeout_seconds=queue_timeout_seconds)
    events += [{"kind": "fault", "host": host, "action": action, "start_time": 9, "end_time": 10}]
    assert get_violated_rules(events) == ({"check_job_survives"} if is_violation else set())
