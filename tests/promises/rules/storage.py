"""Jobs whose storage has a fault. The rule about the output of `map` covers their bytes."""

from collections.abc import Iterator

from promises.fault_log import HOST_KILL_KINDS
from promises.history import History


def has_storage_excuse(history: History, job: str, error: str) -> bool:
    """A permanent error or a replaced input excuses only a failure that names it."""
    causes = [event["failure_cause"] for event in history.find_events("storage_job", job=job)]
    return any(cause and cause in error for cause in causes)


def check_no_partial_output(history: History) -> Iterator[object]:
    """No staging file or upload remains after a job, unless a kill of its host prevented that."""
    for job in history.find_events("storage_job"):
        interval = (job["call_time"], job["time"])
        is_killed = history.faults.has_fault_of_kind(*interval, job["host"], HOST_KILL_KINDS)
        # A command that still exits has deleted its files, but can have lost the network.
        is_interrupted = job["status"] not in (0, 1) or (
            job["status"] == 1 and job["output_storage"] == "s3"
        )
        if job["partial_output_count"] > int(is_killed and is_interrupted):
            yield job


def check_no_secret_in_messages(history: History) -> Iterator[object]:
    """A job prints neither its keys nor the query of a URL."""
    for job in history.find_events("storage_job"):
        for job_exit in history.find_events("job_exit", job=job["job"]):
            if any(secret in job_exit["error"] for secret in job["secrets"]):
                yield job_exit


RULES = (check_no_partial_output, check_no_secret_in_messages)
