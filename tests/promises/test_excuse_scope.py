"""Pairs of histories: how long a fault excuses a failure, and which calls and hosts it covers."""

import errno
from functools import partial

import pytest

from promises.history import SINGLE_JOB_USER_IDS
from promises.requests import FULL_POOL_SETTINGS
from promises.test_excuses import (
    PARENT_LOSS,
    SETTINGS,
    STANDBY_INSPECTION,
    assert_boundary,
    describe_attempt,
    describe_call,
    describe_completed_queue,
    describe_drain,
    describe_event,
    describe_fault,
    describe_fork,
    describe_inspection,
    describe_member,
    describe_outcome,
    format_time,
)
from promises.test_queue_rules import describe_job

EARLY_RESTART = describe_fault("parent", "kill-daemon", (31, 32))
EARLY_PAUSE = describe_fault("parent", "pause", (31, 32))
LONG_PAUSE = describe_fault("parent", "pause", (31, 49))
ETCD_OUTAGE = [describe_fault(store, times=(31, 49)) for store in ("store0", "store1")]


@pytest.mark.parametrize(
    "unexcused",
    [[describe_fault("parent", "pause")], [LONG_PAUSE | {"action": "light-loss"}], ETCD_OUTAGE],
    ids=["short pause", "light loss", "etcd"],
)
def test_restart_is_omitted_only_after_the_source_timeout(unexcused):
    events = [SETTINGS | {"source_timeout_seconds": 8}, *describe_fork(max_attempts=3)]
    assert_boundary("check_restarts", events, [LONG_PAUSE], unexcused)


def test_restart_without_a_host_fails_only_at_the_restart_timeout():
    def describe_restart(end_time):
        attempts = describe_attempt("a", times=(30, 35)), describe_attempt("", times=(35, end_time))
        return describe_fork(describe_member(1, *attempts), max_attempts=3)

    events = [SETTINGS | {"restart_timeout_seconds": 20}, EARLY_PAUSE]
    assert_boundary("check_restarts", events, describe_restart(56), describe_restart(54))


def test_ended_pause_excuses_no_later_attempt():
    attempts = describe_attempt("a", times=(30, 40)), describe_attempt("b", times=(41, 50))
    events = describe_fork(describe_member(1, *attempts), max_attempts=2)
    assert_boundary("check_failure_has_cause", events, [EARLY_RESTART], [EARLY_PAUSE])


@pytest.mark.parametrize(
    "rule, kind, member",
    [
        ("check_errors", "send", 0),
        ("check_errors", "task_claim", 1),
        ("check_task_job_survives", "task_submit", 0),
    ],
)
def test_ended_pause_excuses_no_later_call(rule, kind, member):
    events = describe_fork(describe_member(1, describe_attempt("a", "succeeded")))
    events.append(describe_event(kind, member, result=-errno.ECONNRESET))
    assert_boundary(rule, events, [EARLY_RESTART], [EARLY_PAUSE])


def test_short_pause_of_the_parent_breaks_no_barrier():
    events = [describe_event("barrier_call", member, number=1) for member in (0, 1)]
    events += [*describe_fork(), describe_event("barrier", 1, number=1, result=-errno.EHOSTDOWN)]
    events[-2]["report"]["members"][0]["state"] = "succeeded"
    assert_boundary("check_barrier_failure", events, [LONG_PAUSE], [EARLY_PAUSE])


def test_join_survives_a_restart_of_the_daemon():
    events = [*describe_fork(), describe_event("join", result=-errno.ECONNREFUSED)]
    restarts = ([describe_fault("parent", "kill-daemon", (time, 46))] for time in (14, 44))
    assert_boundary("check_errors", events, *restarts)


@pytest.mark.parametrize("kind", ["commit", "read_result", "send"])
def test_fault_of_one_other_host_excuses_no_timeout(kind):
    call = describe_event(kind, 1, result=-errno.ETIMEDOUT, call_time=40, destination=0)
    events = [*describe_fork(), call, describe_fault("b")]
    second_fault = describe_fault("parent" if kind == "send" else "c")
    assert_boundary("check_errors", events, [second_fault], [])


def test_enospc_needs_a_full_disk_during_the_call():
    events = [*describe_fork(), describe_event("commit", member=1, result=-errno.ENOSPC)]
    faults = ([describe_fault("b", "fill-disk", times)] for times in ((44, 46), (31, 32)))
    assert_boundary("check_errors", events, *faults)


@pytest.mark.parametrize("describe_absence", [describe_drain, describe_fault])
def test_fork_fails_early_only_if_too_few_hosts_are_usable(describe_absence):
    events = [SETTINGS | {"hosts": ["parent", *"abc"]}, *describe_call()]
    events += [describe_outcome(errno.EAGAIN, 1), describe_absence("a", times=(20, 40))]
    assert_boundary("check_fork_outcome", events, [describe_absence("b", times=(20, 40))], [])


def describe_other_forks(*intervals):
    return [
        describe_inspection([], fork_id=str(index), created_at=start_time, finished_at=end_time)
        for index, interval in enumerate(intervals)
        for start_time, end_time in [map(format_time, interval)]
    ]


@pytest.mark.parametrize(
    "intervals", [[(30, 40)], [(20, 30), (32, 40)]], ids=["collision", "successive forks"]
)
def test_eagain_needs_enough_simultaneous_forks_to_fill_a_host(intervals):
    events = [SETTINGS, *describe_call(timeout_ms=3000), describe_outcome(errno.EAGAIN, 3)]
    excused = describe_other_forks((30, 40), (32, 40))
    assert_boundary("check_fork_outcome", events, excused, describe_other_forks(*intervals))


def test_connection_is_refused_only_without_a_daemon():
    events = [SETTINGS, *describe_call(), describe_outcome(errno.ECONNREFUSED, 2)]
    assert_boundary("check_fork_outcome", events, [EARLY_RESTART], [EARLY_PAUSE])


@pytest.mark.parametrize(
    "unexcused", [EARLY_PAUSE, {"kind": "overload", "time": 60}], ids=["ended pause", "overload"]
)
def test_fork_is_late_only_by_a_fault_at_its_deadline(unexcused):
    events = [SETTINGS, *describe_call(timeout_ms=10_000), describe_outcome(0, 11)]
    assert_boundary("check_fork_outcome", events, [LONG_PAUSE], [unexcused])


def test_fault_of_one_etcd_member_excuses_no_overtaking():
    events = [SETTINGS | FULL_POOL_SETTINGS, describe_fault("store0")]
    events += describe_job("older", times=(0, 60)) + describe_job("newer", times=(40, 40))
    assert_boundary("check_queue_order", events, [describe_fault("") | {"kind": "store_stall"}], [])


def test_job_that_has_forked_survives_an_outage_of_etcd():
    events = describe_job("job", status=1, error="see fork-job")
    assert_boundary("check_job_survives", events, [describe_fault("submitter")], ETCD_OUTAGE)


def test_failed_attempt_does_not_outlast_a_drain():
    events = [*describe_fork(), describe_drain("a", (35, 60), idle_time=45)]
    scans = ([describe_event("scan", 1, time)] for time in (44, 46))
    assert_boundary("check_drained_hosts", events, *scans)


def test_restart_after_a_slow_fork_reuses_pages_only_if_a_spare_was_sought():
    member = describe_member(1, *map(describe_attempt, "ab"), reused_bytes=4096)
    events = [SETTINGS, *describe_fork(member, uid=SINGLE_JOB_USER_IDS[0]), describe_outcome(0, 1)]
    searches = ([{"kind": "spare_searches", "fork_ids": [name]}] for name in ("id", "other"))
    assert_boundary("check_reuse_isolation", events, *searches)


def test_final_state_of_a_fork_never_changes():
    inspections = ([describe_inspection([], 55, state=state)] for state in ("running", "succeeded"))
    assert_boundary("check_final_states", describe_fork(), *inspections)


def test_tasks_decide_the_state_unless_the_fork_was_final_before():
    queues = map(describe_completed_queue, (51, 49))
    events = [*describe_fork(is_ordered=True), describe_fault("a")]
    assert_boundary("check_commands", events, *queues)


def test_finished_tasks_decide_the_state_without_a_fault():
    events = describe_fork(is_ordered=True) + describe_completed_queue(51)
    assert_boundary("check_commands", events, [describe_fault("a")], [])


@pytest.mark.parametrize("error_number", [errno.EAGAIN, errno.ETIMEDOUT])
def test_fork_succeeds_if_its_hosts_recover_in_time(error_number):
    events = [SETTINGS, *describe_call(timeout_ms=60_000), describe_outcome(error_number, 60)]
    faults = ([describe_fault("a", times=(30, time))] for time in (80, 31))
    assert_boundary("check_fork_outcome", events, *faults)


@pytest.mark.parametrize("host", ["parent", "store0"])
def test_late_fork_returns_once_its_fault_has_ended(host):
    faults = ([describe_fault(host, "pause", (35, time))] for time in (59, 36))
    events = [SETTINGS, *describe_call(), describe_outcome(0, 30)]
    assert_boundary("check_fork_outcome", events, *faults)


def test_clone_is_restarted_after_its_source_has_returned():
    events = [SETTINGS | {"source_timeout_seconds": 8}, *describe_fork(max_attempts=3)]
    assert_boundary("check_restarts", events, [LONG_PAUSE], [LONG_PAUSE | {"end_time": 36}])


@pytest.mark.parametrize("kind", ["drop-multicast", "light-loss"])
@pytest.mark.parametrize(
    "rule, host, events",
    [
        ("check_failure_has_cause", "a", describe_fork()),
        ("check_failure_has_cause", "standby", [*describe_fork(), STANDBY_INSPECTION, PARENT_LOSS]),
        ("check_fork_outcome", "parent", [*describe_call(), describe_outcome(errno.ETIMEDOUT, 2)]),
        ("check_job_survives", "submitter", describe_job("job", status=1, error="see fork-job")),
    ],
)
def test_fault_that_only_costs_time_excuses_no_failure(rule, host, events, kind):
    faults = ([describe_fault(host, action, (31, 42))] for action in ("isolate", kind))
    assert_boundary(rule, events, *faults)


@pytest.mark.parametrize("error_number", [errno.ECONNREFUSED, errno.ESTALE])
def test_short_pause_neither_refuses_nor_supersedes_the_parent(error_number):
    events = [*describe_fork(), describe_event("send", time=32, result=-error_number)]
    assert_boundary("check_errors", events, [EARLY_RESTART], [EARLY_PAUSE])


def test_fault_that_ends_an_attempt_excuses_none_of_its_earlier_calls():
    calls = ([describe_event("send", 1, time, result=-errno.ECONNRESET)] for time in (49, 31))
    assert_boundary("check_errors", [*describe_fork(), describe_fault("a")], *calls)


@pytest.mark.parametrize(
    "excused, unexcused",
    [
        (describe_fault("a", "light-loss", (44, 46)), describe_fault("c", "light-loss", (44, 46))),
        (
            describe_fault("parent", "drop-multicast", (44, 46)),
            describe_fault("b", "drop-multicast", (44, 46)),
        ),
        (describe_fault("b", "pause", (44, 46)), describe_fault("b", "pause", (31, 32))),
    ],
    ids=["unrelated host", "multicast of a sibling", "ended pause of a sibling"],
)
def test_message_is_lost_only_by_a_fault_of_its_hosts(excused, unexcused):
    attempts = (describe_attempt(host, "succeeded") for host in "ab")
    events = describe_fork(*map(describe_member, (1, 2), attempts))
    events.append(describe_event("send", time=43, destination=1, digest="lost"))
    events.append(describe_event("receive", 1, result=-errno.ETIMEDOUT, call_time=43))
    assert_boundary("check_message_delivery", events, [excused], [unexcused])


@pytest.mark.parametrize(
    "error_number, describe_cause",
    [
        (errno.ETIMEDOUT, partial(describe_fault, action="light-loss")),
        (errno.ETIMEDOUT, describe_fault),
        (errno.EAGAIN, describe_fault),
        (errno.EAGAIN, describe_drain),
    ],
)
def test_only_fork_is_delayed_only_by_its_clone_hosts(error_number, describe_cause):
    request = describe_job("job", clone_hosts=["a", "b"])[0]
    events = [SETTINGS, request, *describe_call(), describe_outcome(error_number, 5)]
    causes = ([describe_cause(host, times=(30, 40))] for host in "ac")
    assert_boundary("check_fork_outcome", events, *causes)


def test_ended_outage_and_a_later_fault_excuse_no_restart():
    member = describe_member(1, describe_attempt("a", times=(30, 70)))
    events = [SETTINGS | {"source_timeout_seconds": 8}, *describe_fork(member, max_attempts=3)]
    faults = ([LONG_PAUSE, describe_fault("a", "isolate", (time, 70))] for time in (48, 65))
    assert_boundary("check_restarts", events, *faults)


def test_outage_of_etcd_loses_no_parent_that_has_recovered():
    events = [*describe_fork(), describe_event("send", time=80, result=-errno.ESTALE)]
    events += [describe_fault(store, times=(40, 50)) for store in ("store0", "store1")]
    assert_boundary("check_errors", events, [describe_fault("parent", "pause")], [EARLY_PAUSE])


@pytest.mark.parametrize("parent_fault", ["kill", "kill-snapshots"])
def test_standby_needs_no_snapshot_of_its_own_host(parent_fault):
    events = [*describe_fork(), STANDBY_INSPECTION, describe_fault("parent", parent_fault)]
    faults = ([describe_fault("standby", kind)] for kind in ("kill", "kill-snapshots"))
    assert_boundary("check_failure_has_cause", events, *faults)


def test_killed_snapshots_of_another_host_excuse_no_overtaking():
    events = [SETTINGS | FULL_POOL_SETTINGS]
    events += describe_job("older", times=(0, 60)) + describe_job("newer", times=(40, 40))
    faults = ([describe_fault(host, "kill-snapshots")] for host in ("submitter", "b"))
    assert_boundary("check_queue_order", events, *faults)


@pytest.mark.parametrize(
    "kind, action",
    [("commit", "kill-snapshots"), ("read_result", "kill-snapshots"), ("read_result", "fill-disk")],
)
def test_fault_that_spares_the_replicas_excuses_no_timeout(kind, action):
    call = describe_event(kind, 1, result=-errno.ETIMEDOUT, call_time=40)
    faults = ([describe_fault("c", name)] for name in ("kill", action))
    assert_boundary("check_errors", [*describe_fork(), call, describe_fault("b")], *faults)


@pytest.mark.parametrize("describe_cause", [describe_drain, describe_fault])
def test_fault_after_the_start_deadline_excuses_no_overtaking(describe_cause):
    events = [SETTINGS | FULL_POOL_SETTINGS]
    events += describe_job("older", times=(0, 60)) + describe_job("newer", times=(40, 40))
    causes = ([describe_cause("b", times=(time, 59))] for time in (45, 46))
    assert_boundary("check_queue_order", events, *causes)


@pytest.mark.parametrize(
    "kind, member, error_number",
    [
        ("commit", 1, errno.EHOSTDOWN),
        ("read_result", 0, errno.EHOSTDOWN),
        ("get_member", 1, errno.ESTALE),
        ("join", 0, errno.ESTALE),
        ("task_claim", 1, errno.ESTALE),
    ],
)
def test_fault_excuses_no_error_of_another_call(kind, member, error_number):
    calls = ([describe_event(kind, member, result=-n)] for n in (errno.ECONNRESET, error_number))
    assert_boundary("check_errors", [*describe_fork(), PARENT_LOSS], *calls)
