"""Shows that the checker accepts a correct run, and that each broken promise trips its rule."""

import copy
import errno
import math

import pytest

from promises.clocks import read_synchronized_events
from promises.history import SINGLE_JOB_USER_IDS, History, read_events, record_event
from promises.rules import find_violations

PAGE_COUNT = 512
PERMANENT_FAULT = {"kind": "fault", "time": 0, "host": "all", "start_time": 0, "end_time": math.inf}
PERMANENT_FAULT |= {"action": "external"}
SCENARIO = {
    "image": {"page_count": PAGE_COUNT, "family": 1},
    "file_size": 10_000,
    "forks": [
        {
            "clone_count": 3,
            "timeout_ms": 60_000,
            "message_count": 3,
            "barrier_count": 1,
            "attempts": [[{"second_scan": {"read_count": PAGE_COUNT}}]],
        }
    ],
}


@pytest.fixture(scope="module")
def record_run(shared_pool, create_client):
    def record(defect):
        client = create_client(shared_pool, "promise_workload_with_defect", PROMISE_DEFECT=defect)
        client.run_job("job", SCENARIO)
        fork_id = shared_pool.read_json("forks")[-1]["fork_id"]
        client.observe_fork(fork_id, wait_seconds=60, is_audit=True)
        return read_events(client.history_directory)

    return record


def get_violated_rules(events):
    return {violation.rule for violation in find_violations(History(events))}


@pytest.fixture(scope="module")
def correct_events(record_run):
    return record_run("none")


def test_correct_run_has_no_violation(correct_events):
    history = History(correct_events)
    assert [len(fork.clone_starts) for fork in history.forks] == [3]
    assert [str(violation) for violation in find_violations(history)] == []


@pytest.mark.parametrize(
    "defect, expected_rule",
    [
        ("wrong-page", "check_page_contents"),
        ("zeroed-page", "check_no_zeroed_page"),
        ("duplicate-id", "check_unique_ids"),
        ("double-commit", "check_single_commit"),
        ("double-count", "check_join"),
        ("lost-result", "check_result_durability"),
        ("false-failure", "check_failed_fork"),
    ],
)
def test_defective_library_is_caught(record_run, defect, expected_rule):
    assert expected_rule in get_violated_rules(record_run(defect))


# Each case changes the first event of a correct run that has the kind and the selector's fields.
@pytest.mark.parametrize(
    "kind, selector, changes, expected_rule",
    [
        ("member_start", {"member": 1}, {"model_digest": 0}, "check_page_contents"),
        ("fork_instant", {}, {"write_count": 1}, "check_fork_instant"),
        ("fork_instant", {}, {"is_consistent": False}, "check_fork_instant"),
        ("file_read", {}, {"digest": "0:0"}, "check_file_contents"),
        ("fork", {}, {"call_time": 0}, "check_fork_outcome"),
        ("member_start", {"member": 2}, {"clone_ids": [1, 2]}, "check_clone_list"),
        ("member_start", {"member": 2}, {"uid": 1}, "check_clone_identity"),
        ("member_start", {"member": 2}, {"attempt": 2}, "check_only_listed_clones_run"),
        ("member_start", {"member": 2}, {"member": 3}, "check_listed_clones_run"),
        ("get_member", {"member": 0}, {"state": "failed"}, "check_final_states"),
        ("get_member", {"member": 0}, {"subject_attempt": 2}, "check_monotonic_states"),
        ("wait", {}, {"status": 1}, "check_commands"),
        ("contract", {}, {"result": 1}, "check_errors"),
        ("join", {}, {"result": -errno.EIO, "error": "I/O"}, "check_errors"),
        ("receive", {}, {"digest": "16:0"}, "check_message_integrity"),
        ("receive", {}, {"source": 9}, "check_message_integrity"),
        ("send_call", {}, {"sequence_number": 2}, "check_message_order"),
        ("barrier", {}, {"time": 0}, "check_barrier_release"),
        ("barrier", {}, {"result": -errno.EHOSTDOWN, "error": "down"}, "check_barrier_failure"),
        ("read_result", {"result": 0}, {"digest": "64:0"}, "check_result_contents"),
        ("results", {}, {"digests": {}}, "check_result_durability"),
        ("commit", {"result": 0}, {"result": -errno.ESTALE, "error": "x"}, "check_commit_refusals"),
        ("inspect", {}, {"status": 1}, "check_forks_end"),
        ("job_exit", {}, {"status": -11}, "check_parents_survive"),
    ],
)
def test_altered_event_is_caught(correct_events, kind, selector, changes, expected_rule):
    events = copy.deepcopy(correct_events)
    History(events).find_event(kind, **selector).update(changes)
    assert expected_rule in get_violated_rules(events)


def test_repeated_message_is_caught(correct_events):
    receipt = History(correct_events).find_event("receive")
    assert "check_no_duplicate_message" in get_violated_rules([*correct_events, receipt])


def test_reuse_by_a_new_user_is_caught(correct_events):
    events = copy.deepcopy(correct_events)
    (fork,) = History(events).forks
    for member in fork.audit["members"]:
        member["paging"]["reused_bytes"] = 4096 if member["clone_id"] == 1 else 0
    assert "check_reuse_isolation" not in get_violated_rules(events)
    fork.call["uid"] = SINGLE_JOB_USER_IDS[0]
    assert "check_reuse_isolation" in get_violated_rules(events)
    hosts = [member["host"] for member in fork.audit["members"]]
    fork.audit["repeated_restore_hosts"] = hosts[1:]
    assert "check_reuse_isolation" in get_violated_rules(events)
    fork.audit["repeated_restore_hosts"] = hosts[:1]
    assert "check_reuse_isolation" not in get_violated_rules(events)


@pytest.mark.parametrize("changes", [{"replica_hosts": ["host1"] * 2}, {"size_bytes": 1}])
def test_wrong_result_record_is_caught(correct_events, changes):
    events = copy.deepcopy(correct_events)
    History(events).forks[0].audit["members"][0]["result"].update(changes)
    assert "check_result_records" in get_violated_rules(events)


@pytest.mark.parametrize("max_clone_count, is_violation", [(0, True), (1, False)])
def test_clone_beyond_the_admission_limit_is_caught(correct_events, max_clone_count, is_violation):
    settings = {"kind": "settings", "time": 0, "max_clone_count": max_clone_count}
    assert ("check_admission" in get_violated_rules([settings, *correct_events])) == is_violation


@pytest.mark.parametrize("start_time, is_violation", [(0, True), (math.inf, False)])
def test_clone_on_a_draining_host_is_caught(correct_events, start_time, is_violation):
    host = History(correct_events).forks[0].attempts[0].host
    drain = {"kind": "drain", "time": 0, "host": host, "start_time": start_time}
    events = [drain | {"call_time": 0, "is_confirmed": True, "end_time": math.inf}, *correct_events]
    assert ("check_drained_hosts" in get_violated_rules(events)) == is_violation


def test_unrequested_standby_is_caught(correct_events):
    events = copy.deepcopy(correct_events)
    (fork,) = History(events).forks
    fork.audit.update(memory_servers=["host0"], filling_standbys=["host1"])
    fork.call["has_standby"] = False
    assert "check_no_standby" in get_violated_rules(events)


@pytest.mark.parametrize(
    "status, digest, is_violation",
    [(0, "new", False), (0, "old", True), (1, "old", False), (1, "part", True)],
)
def test_map_output_is_complete_or_unchanged(status, digest, is_violation):
    job = {"kind": "map", "call_time": 1, "time": 2, "status": status, "digest": digest}
    job |= {"expected_digest": "new", "failure_digest": "old"}
    assert ("check_map_output" in get_violated_rules([PERMANENT_FAULT, job])) == is_violation


def test_measured_clock_offset_is_removed(tmp_path):
    for host, offset in (("early", 100), ("late", -100)):
        (tmp_path / host).mkdir()
        path = tmp_path / host / "history.jsonl"
        record_event(path, "clock_offset", min_offset=offset - 1, max_offset=offset)
        record_event(path, "clock_offset", min_offset=offset, max_offset=offset + 1)
        record_event(path, "send", call_time=1000 + offset, time=1001 + offset)
    events, error_seconds = read_synchronized_events(tmp_path)
    sends = History(events).find_events("send")
    assert [(send["call_time"], send["time"]) for send in sends] == [(1000, 1001)] * 2
    assert error_seconds == 2


def test_fault_does_not_excuse_a_wrong_page(record_run):
    events = record_run("wrong-page")
    assert "check_page_contents" in get_violated_rules([PERMANENT_FAULT, *events])
