"""Shows that the promise checker's rules about storage catch each defect."""

import pytest

from promises.history import History
from promises.rules import storage


def create_history(error="", faults=(), **changes):
    job = {"job": "job", "host": "host0", "call_time": 1, "time": 2, "status": 1}
    fields = {"failure_cause": None, "partial_output_count": 0, "secrets": ["KEY"]}
    fields |= {"output_storage": "file"} | changes
    events = [{"kind": "job_exit", "error": error}, {"kind": "storage_job", **fields}, *faults]
    return History([job | event for event in events])


def test_partial_output_is_caught():
    assert not list(storage.check_no_partial_output(create_history()))
    assert list(storage.check_no_partial_output(create_history(partial_output_count=1)))


@pytest.mark.parametrize(
    "status, output_storage, partial_output_count, is_excused",
    [
        (-9, "file", 1, True),
        (1, "s3", 1, True),
        (1, "file", 1, False),
        (0, "s3", 1, False),
        (-9, "s3", 2, False),
    ],
)
def test_kill_excuses_only_the_partial_output_of_an_interrupted_job(
    status, output_storage, partial_output_count, is_excused
):
    kill = {"kind": "fault", "action": "kill", "start_time": 1.5, "end_time": 3}
    fields = {"output_storage": output_storage, "partial_output_count": partial_output_count}
    history = create_history(faults=[kill], status=status, **fields)
    assert bool(list(storage.check_no_partial_output(history))) != is_excused


def test_secret_in_a_message_is_caught():
    assert not list(storage.check_no_secret_in_messages(create_history("status 403")))
    assert list(storage.check_no_secret_in_messages(create_history("KEY is wrong")))


def test_fault_excuses_only_a_failure_that_names_it():
    history = create_history(failure_cause="QuotaExceeded")
    assert storage.has_storage_excuse(history, "job", "status 400, QuotaExceeded")
    assert not storage.has_storage_excuse(history, "job", "every clone is final")
    assert not storage.has_storage_excuse(create_history(), "job", "status 400, QuotaExceeded")
