"""Shows that the promise checker's rules about storage catch each defect."""

from promises.history import History
from promises.rules import storage


def create_history(error="", **changes):
    job = {"job": "job", "host": "host0", "call_time": 1, "time": 2, "status": 1}
    fields = {"failure_cause": None, "partial_output_count": 0, "secrets": ["KEY"]} | changes
    events = [{"kind": "job_exit", "error": error}, {"kind": "storage_job", **fields}]
    return History([job | event for event in events])


def test_partial_output_is_caught():
    assert not list(storage.check_no_partial_output(create_history()))
    assert list(storage.check_no_partial_output(create_history(partial_output_count=1)))


def test_secret_in_a_message_is_caught():
    assert not list(storage.check_no_secret_in_messages(create_history("status 403")))
    assert list(storage.check_no_secret_in_messages(create_history("KEY is wrong")))


def test_fault_excuses_only_a_failure_that_names_it():
    history = create_history(failure_cause="QuotaExceeded")
    assert storage.has_storage_excuse(history, "job", "status 400, QuotaExceeded")
    assert not storage.has_storage_excuse(history, "job", "every clone is final")
    assert not storage.has_storage_excuse(create_history(), "job", "status 400, QuotaExceeded")
