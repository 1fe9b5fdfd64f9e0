"""Pairs of histories: a fault that a promise excuses, and a similar one that excuses nothing."""

import errno
import signal
from datetime import UTC, datetime

import pytest

from promises.detached_parents import count_possibly_lost_pins
from promises.history import SINGLE_JOB_USER_IDS, History
from promises.requests import FULL_POOL_SETTINGS
from promises.resources import is_undecided_replica
from promises.test_checker import get_violated_rules
from promises.test_queue_rules import describe_job

SETTINGS = {"kind": "settings", "time": 0, "max_clone_count": 2, "slack_seconds": 0.5}


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def describe_fault(host, action="kill", times=(41, 42), **fields):
    event = {"kind": "fault", "time": times[1], "host": host, "action": action}
    return event | {"start_time": times[0], "end_time": times[1]} | fields


def describe_drain(host, times, **fields):
    event = describe_fault(host, times=times, call_time=times[0], is_confirmed=True)
    return event | {"kind": "drain"} | fields


def describe_attempt(host, state="failed", times=(30, 50)):
    record = {"host": host, "state": state, "failure_reason": "lost" if state == "failed" else ""}
    return record | {"started_at": format_time(times[0]), "ended_at": format_time(times[1])}


def describe_member(clone_id, *attempts, reused_bytes=0):
    member = {"clone_id": clone_id, "attempt": len(attempts), "earlier_attempts": attempts[:-1]}
    paging = {"reused_bytes": reused_bytes, "received_bytes": 0}
    return attempts[-1] | member | {"result": None, "paging": paging}


def describe_inspection(members, time=100, **fields):
    report = {"fork_id": "id", "label": "", "command": "", "state": "failed", "members": members}
    report |= {"phase": "committed", "created_at": format_time(30), "finished_at": format_time(60)}
    report |= {"parent_host": "parent", "memory_servers": ["parent"], "filling_standbys": []}
    report |= {"repeated_restore_hosts": [], "admitted_at": None, "owner_uid": 0} | fields
    event = {"kind": "inspect", "fork_id": "id", "call_time": time, "time": time, "status": 0}
    return event | {"is_audit": time == 100, "report": report}


def describe_event(kind, member=0, time=45, attempt=1, **fields):
    event = {"kind": kind, "fork": "label", "job": "job", "time": time, "call_time": time}
    event |= {"member": member, "attempt": attempt, "process": (member, attempt)}
    return event | {"result": 0, "error": "text"} | fields


def describe_start(member, host, time, attempt, clone_ids):
    fields = {"fork_id": "id", "machine": host, "clone_ids": clone_ids, "model_digest": 0, "uid": 0}
    fields |= {"reported_id": member, "hook_clone_ids": [member] if member else []}
    observation = {"subject": member, "subject_attempt": attempt, "state": "running", "host": host}
    return [
        describe_event("member_start", member, time, attempt, **fields),
        describe_event("get_member", member, time, attempt, **observation),
    ]


def describe_call(**fields):
    call = dict.fromkeys(("min_clone_count", "timeout_ms", "queue_timeout_ms", "model_digest"), 0)
    call |= dict.fromkeys(("is_elastic", "is_ordered", "stdout_is_result"), False)
    call |= {"clone_count": 2, "max_attempts": 1, "has_standby": True, "uid": 0}
    return [
        {"kind": "job_start", "time": 29, "job": "job", "host": "parent"},
        describe_event("fork_call", time=30, machine="parent", **(call | fields)),
    ]


def describe_fork(*members, report=None, **call):
    """Returns a fork on host "parent" at time 30. By default, its clone on "a" fails at time 50."""
    members = members or [describe_member(1, describe_attempt("a"))]
    clone_ids = [member["clone_id"] for member in members]
    events = describe_call(**call) + describe_start(0, "parent", 30, 1, clone_ids)
    for member in members:
        for number, attempt in enumerate([*member["earlier_attempts"], member], start=1):
            time = datetime.fromisoformat(attempt["started_at"]).timestamp()
            events += describe_start(member["clone_id"], attempt["host"], time, number, clone_ids)
    return [*events, describe_inspection(members, **(report or {}))]


def assert_boundary(rule, events, excused, unexcused):
    """Both `excused` and `unexcused` are further events."""
    assert rule not in get_violated_rules(events + excused)
    assert rule in get_violated_rules(events + unexcused)


STANDBY_INSPECTION = describe_inspection([], time=35, memory_servers=["parent", "standby"])
PARENT_LOSS = describe_fault("parent")
ATTEMPT_CASES = {
    "fault after the end": ([describe_fault("a")], [describe_fault("a", times=(51, 52))]),
    "fault before the start": (
        [describe_fault("a", times=(28, 29))],
        [describe_fault("a", times=(21, 22))],
    ),
    "etcd minority": (
        [describe_fault("store0"), describe_fault("store1")],
        [describe_fault("store0"), describe_fault("store1", times=(45, 46))],
    ),
    "election": (
        [describe_fault("store0"), describe_fault("", times=(41, 45)) | {"kind": "store_stall"}],
        [describe_fault("store0"), describe_fault("", times=(41, 43)) | {"kind": "store_stall"}],
    ),
    "complete standby": (
        [STANDBY_INSPECTION, PARENT_LOSS, describe_fault("standby")],
        [STANDBY_INSPECTION, PARENT_LOSS],
    ),
    "standby seen too late": (
        [STANDBY_INSPECTION | {"time": 43}, PARENT_LOSS],
        [STANDBY_INSPECTION, PARENT_LOSS],
    ),
    "partition from a third host": (
        [describe_fault("a", "partition", peer="parent")],
        [describe_fault("a", "partition", peer="standby")],
    ),
    "kill after the end": ([describe_event("kill_call")], [describe_event("kill_call", time=51)]),
}


@pytest.mark.parametrize("case", ATTEMPT_CASES)
def test_attempt_fails_only_by_a_fault_that_concerns_it(case):
    assert_boundary("check_failure_has_cause", describe_fork(), *ATTEMPT_CASES[case])


@pytest.mark.parametrize("case", ATTEMPT_CASES)
def test_listed_clone_is_absent_only_by_a_fault_that_concerns_it(case):
    events = [event for event in describe_fork() if event.get("member") != 1]
    assert_boundary("check_listed_clones_run", events, *ATTEMPT_CASES[case])


@pytest.mark.parametrize("case", ["complete standby", "kill after the end"])
def test_restart_is_omitted_only_without_pages(case):
    assert_boundary("check_restarts", describe_fork(max_attempts=3), *ATTEMPT_CASES[case])


def test_nested_fork_is_not_excused_by_an_unrelated_host():
    events = describe_fork(is_nested=True)
    assert_boundary("check_failure_has_cause", events, [PARENT_LOSS], [describe_fault("b")])


def describe_completed_queue(last_output_time):
    return [
        describe_event("task_close_call", time=31),
        describe_event(
            "task_output", time=last_output_time, result=1, task_id=0, digest="", clone_id=1
        ),
        describe_event("task_output", time=last_output_time),
    ]


def test_queue_ends_its_clones_only_2_s_after_the_last_output():
    events = describe_fork(is_ordered=True)
    queues = map(describe_completed_queue, (47, 49))
    assert_boundary("check_failure_has_cause", events, *queues)


def describe_unknown_fork(is_ordered=True, **call):
    return describe_fork(report={"state": "unknown"}, is_ordered=is_ordered, **call)


def test_completed_queue_is_listed_as_unknown_only_if_its_daemon_ended():
    events = describe_unknown_fork() + describe_completed_queue(41)
    assert_boundary("check_commands", events, [PARENT_LOSS], [describe_fault("parent", "pause")])


def test_completed_queue_whose_daemon_ended_is_not_listed_as_failed():
    events = [*describe_completed_queue(41), PARENT_LOSS]
    histories = (describe_unknown_fork() + events, describe_fork(is_ordered=True) + events)
    assert_boundary("check_commands", [], *histories)


@pytest.mark.parametrize("call", [{"is_ordered": False}, {"stdout_is_result": True}])
def test_fork_is_unknown_only_if_its_tasks_can_decide_its_state(call):
    forks = (describe_unknown_fork(), describe_unknown_fork(**call))
    assert_boundary("check_commands", [PARENT_LOSS], *forks)


@pytest.mark.parametrize(
    "unexcused",
    [
        [],
        [describe_fault("b")],
        [describe_fault("parent", times=(1, 2))],
        [describe_fault("a", "pause", (31, 32))],
        [describe_fault("store0", times=(31, 32))],
        [describe_fault("parent", "light-loss", (31, 32))],
        [describe_fault("parent", times=(70, 71))],
    ],
    ids=[
        "no fault",
        "unrelated host",
        "fault before the fork",
        "early pause",
        "early election",
        "early packet loss",
        "fault after the fork",
    ],
)
def test_incomplete_queue_is_unknown_only_by_a_fault_that_concerns_it(unexcused):
    partition = describe_fault("a", "partition", (47, 48), peer="parent")
    assert_boundary("check_commands", describe_unknown_fork(), [partition], unexcused)


def test_successful_job_is_listed_as_unknown_only_if_its_daemon_ended():
    events = describe_job("job")
    events[-1]["report"]["state"] = "unknown"
    faults = ([describe_fault("submitter", kind, (99, 101))] for kind in ("kill-daemon", "pause"))
    assert_boundary("check_job_state", events, *faults)


@pytest.mark.parametrize(
    "host, action, times",
    [
        ("submitter", "isolate", (99, 101)),
        ("submitter", "isolate", (83, 91)),
        ("submitter", "slow-link", (95, 105)),
        ("a", "isolate", (95, 105)),
    ],
)
def test_successful_job_is_listed_as_unknown_if_its_host_lost_its_lease(host, action, times):
    events = describe_job("job")
    events[-1]["report"]["state"] = "unknown"
    excusing_fault = describe_fault("submitter", "isolate", (95, 105))
    other_fault = describe_fault(host, action, times)
    assert_boundary("check_job_state", events, [excusing_fault], [other_fault])


def test_dismissal_spares_a_clone_that_has_not_failed():
    def describe_dismissal(sibling_end_time):
        dismissed = describe_member(1, describe_attempt("a", "succeeded"))
        sibling = describe_member(2, describe_attempt("b", times=(30, sibling_end_time)))
        return [
            *describe_fork(dismissed, sibling, is_elastic=True),
            describe_event("task_claim", member=1),
        ]

    assert_boundary("check_end_of_claims", [], describe_dismissal(50), describe_dismissal(35))


def test_dismissed_clone_gets_2_s_to_exit():
    dismissal = describe_event("task_claim", member=1, time=49.5)
    events = [*describe_fork(is_elastic=True, is_ordered=True), dismissal]
    assert "check_failure_has_cause" in get_violated_rules(
        [*describe_fork(is_elastic=True), dismissal]
    )
    claims = (
        [describe_event("task_claim", 1, time, result=1, task_id=0, digest="")] for time in (47, 49)
    )
    assert_boundary("check_failure_has_cause", events, *claims)


def test_race_with_a_collapse_excuses_only_an_attempt_that_moved_memory():
    reason = "a thread remapped address 0x200000 at the instant at which it became a huge page"
    events = describe_fork(describe_member(1, describe_attempt("a") | {"failure_reason": reason}))
    assert_boundary("check_failure_has_cause", events, [describe_event("remap_call", 1)], [])


def test_claims_do_not_end_with_the_daemon_of_a_running_parent():
    events = [*describe_fork(), describe_event("task_claim", member=1)]
    unexcused = [describe_fault("parent", "kill-daemon")]
    assert_boundary("check_end_of_claims", events, [PARENT_LOSS], unexcused)


def test_enospc_needs_a_full_disk():
    events = [*describe_fork(), describe_event("commit", member=1, result=-errno.ENOSPC)]
    faults = ([describe_fault("b", kind)] for kind in ("fill-disk", "kill"))
    assert_boundary("check_errors", events, *faults)


def describe_outcome(error_number, duration_seconds):
    return describe_event("fork", result=-error_number, time=30 + duration_seconds, call_time=30)


OTHER_FORKS = [describe_inspection([], fork_id=fork_id) for fork_id in ("second", "third")]


@pytest.mark.parametrize(
    "excused, unexcused",
    [
        ([describe_outcome(errno.EAGAIN, 1), *OTHER_FORKS], [describe_outcome(errno.EAGAIN, 1)]),
        (
            [describe_outcome(errno.EAGAIN, 0.1), describe_drain("a", (20, 40))],
            [describe_outcome(errno.EAGAIN, 0.1), *OTHER_FORKS],
        ),
        ([describe_outcome(errno.ETIMEDOUT, 1)], [describe_outcome(errno.ETIMEDOUT, 0.9)]),
        ([describe_outcome(0, 1.4)], [describe_outcome(0, 1.6)]),
    ],
    ids=["pool has room", "no wait for room", "early timeout", "late return"],
)
def test_fork_fails_only_at_its_timeout_or_for_lack_of_room(excused, unexcused):
    events = [SETTINGS, *describe_call(timeout_ms=1000)]
    assert_boundary("check_fork_outcome", events, excused, unexcused)


@pytest.mark.parametrize("host, error_number", [("b", errno.ECONNRESET), ("a", errno.EINVAL)])
def test_fault_excuses_only_its_own_errors(host, error_number):
    def describe_error(host, error_number):
        return [describe_fault(host), describe_event("get_member", 1, result=-error_number)]

    excused, unexcused = describe_error("a", errno.ECONNRESET), describe_error(host, error_number)
    assert_boundary("check_errors", describe_fork(), excused, unexcused)


def test_no_fault_excuses_an_error_of_an_inherited_file():
    reads = (
        [describe_event("file_read", 1, errno=error_number, digest="", expected_digest="")]
        for error_number in (0, errno.EIO)
    )
    assert_boundary("check_file_contents", [*describe_fork(), PARENT_LOSS], *reads)


def test_sigkill_of_a_parent_needs_a_kill_of_its_host():
    job_exit = {"kind": "job_exit", "job": "job", "time": 45, "status": -signal.SIGKILL}
    unexcused = [describe_fault("parent", "kill-daemon")]
    assert_boundary("check_parents_survive", [*describe_fork(), job_exit], [PARENT_LOSS], unexcused)


def test_sigkill_of_a_child_needs_a_cause():
    events = [*describe_fork(), describe_event("child_exit", 1, wait_status=signal.SIGKILL)]
    assert_boundary("check_no_crash", events, [describe_fault("a")], [describe_fault("b")])


def test_repeated_restore_excuses_reuse_only_with_a_cause():
    member = describe_member(1, describe_attempt("a"), reused_bytes=4096)
    report = {"repeated_restore_hosts": ["a"]}
    events = [SETTINGS, *describe_fork(member, report=report, uid=SINGLE_JOB_USER_IDS[0])]
    events.append(describe_outcome(0, 1))
    assert_boundary("check_reuse_isolation", events, [describe_fault("b", times=(30, 31))], [])


def test_restart_reuses_pages_only_on_a_host_that_had_them():
    def describe_restart(host):
        member = describe_member(1, *map(describe_attempt, ("a", host)), reused_bytes=4096)
        return [*describe_fork(member, uid=SINGLE_JOB_USER_IDS[0]), describe_outcome(0, 0.01)]

    assert_boundary("check_reuse_isolation", [SETTINGS], *map(describe_restart, "ab"))


RESTARTED_MEMBER = describe_member(
    1, describe_attempt("a", times=(30, 40)), describe_attempt("b", "succeeded", (41, 50))
)


@pytest.mark.parametrize("rule", ["check_placement", "check_fork_width", "check_stated_resources"])
def test_failed_attempt_occupies_its_host_until_its_last_event(rule):
    events = describe_fork(RESTARTED_MEMBER, describe_member(2, describe_attempt("b")))
    events = sorted([*events, describe_event("scan", 1, attempt=2)], key=lambda e: e["time"])
    events += [SETTINGS | FULL_POOL_SETTINGS, describe_job("job", core_count=4)[0]]
    assert_boundary(rule, events, *([describe_event("scan", 2, time)] for time in (40, 42)))


@pytest.mark.parametrize(
    "excused, unexcused",
    [
        (describe_drain("b", (40, 60)), describe_drain("b", (35, 60))),
        (describe_drain("b", (42, 60), idle_time=51), describe_drain("b", (42, 60), idle_time=45)),
    ],
    ids=["restart", "early return"],
)
def test_draining_host_gets_no_restart_and_ends_idle(excused, unexcused):
    assert_boundary("check_drained_hosts", describe_fork(RESTARTED_MEMBER), [excused], [unexcused])


def test_forgotten_host_holds_no_replica():
    result = {"result": {"replica_hosts": ["a", "b"], "attempt": 1}}
    events = describe_fork(describe_member(1, describe_attempt("a", "succeeded")) | result)
    absence = {"kind": "host_absence", "start_time": 90, "time": 110}
    assert_boundary("check_forgotten_hosts", events, *([absence | {"host": host}] for host in "cb"))


def test_replica_stays_in_quarantine_only_after_a_fault():
    reports = {"id": describe_fork()[-1]["report"]}
    path = "/data/quarantine/id/result-1-ab"
    assert is_undecided_replica(path, reports, History([describe_fault("a")]))
    assert not is_undecided_replica(path, reports, History([describe_fault("b")]))


def describe_restarts(*intervals):
    return [describe_fault("submitter", "kill-daemon", times) for times in intervals]


@pytest.mark.parametrize(
    "interface, unexcused",
    [
        ("map", describe_restarts((10, 11), (20, 21))),
        ("map", describe_restarts((10, 90))),
        ("map", describe_restarts((1, 2))),
        ("resident", describe_restarts((10, 11))),
        ("map", [describe_fault("store0")]),
        ("map", [describe_fault("submitter", "partition", peer="a")]),
    ],
    ids=["two restarts", "long downtime", "early restart", "resident", "minority", "partition"],
)
def test_job_survives_restarts_and_faults_of_other_hosts(interface, unexcused):
    events = describe_job("job", status=1, error="see fork-job", interface=interface)
    assert_boundary("check_job_survives", events, [describe_fault("submitter")], unexcused)


def test_job_with_a_complete_standby_survives_its_resident_parent():
    events = describe_job("job", status=1, interface="resident", parent_name="index")
    events += [{"kind": "job_start", "job": "index", "host": "parent"}, PARENT_LOSS]
    inspection = describe_inspection([], 35, label="job", memory_servers=["parent", "standby"])
    assert_boundary("check_job_survives", events, [], [inspection])


@pytest.mark.parametrize(
    "host, times, has_forked",
    [("a", (0, 9), False), ("submitter", (101, 102), False), ("submitter", (0, 9), True)],
)
def test_drain_excuses_only_the_refusal_of_a_new_job_on_its_host(host, times, has_forked):
    error = "host submitter is draining and starts no new fork"
    *events, audit = describe_job("job", status=1, error=error)
    unexcused = [describe_drain(host, times), *([audit] if has_forked else [])]
    assert_boundary("check_job_survives", events, [describe_drain("submitter", (0, 9))], unexcused)


@pytest.mark.parametrize(
    "admission_time, clone_hosts, faults",
    [(41, [], []), (60, ["a"], []), (60, [], [describe_fault("b", times=(1, 2))])],
    ids=["tolerance", "clone hosts", "earlier fault"],
)
def test_older_job_is_overtaken_only_on_a_host_that_it_cannot_use(
    admission_time, clone_hosts, faults
):
    events = [SETTINGS | FULL_POOL_SETTINGS, *faults, *describe_job("newer", times=(40, 40))]
    older_jobs = (
        describe_job("older", times=(0, admission_time), clone_hosts=hosts)
        for hosts in (["c"], clone_hosts)
    )
    assert_boundary("check_queue_order", events, *older_jobs)


@pytest.mark.parametrize(
    "fault, pin_count",
    [
        (describe_fault("submitter"), 1),
        (describe_fault("store0"), 1),
        (describe_fault("other"), 0),
        (describe_fault("submitter", times=(60, 61)), 0),
    ],
)
def test_pin_is_lost_only_by_a_fault_of_its_command(fault, pin_count):
    start = {"kind": "job_start", "time": 40, "job": "job", "host": "submitter"}
    events = [start, fault, {"kind": "job_exit", "time": 45, "job": "job"}]
    assert count_possibly_lost_pins(History(events)) == pin_count
