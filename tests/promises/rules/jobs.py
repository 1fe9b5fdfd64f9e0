"""The promises about detached jobs, as rules over the observations of cohort.py."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any


@dataclass
class ObservedJob:
    job_key: str
    accepted_job_ids: list[str] = field(default_factory=list)  # Printed by its submissions.
    rows: list[Any] = field(default_factory=list)  # Of `flockfork jobs`, after all faults.
    output_versions: list[tuple[int, int]] = field(default_factory=list)  # Inode and time.
    has_correct_output: bool = False
    remaining_paths: list[str] = field(default_factory=list)
    # The length of output_versions when `flockfork kill` returned, if it did.
    version_count_at_kill: int | None = None

    def has_succeeded(self) -> bool:
        return any(row["state"] == "succeeded" for row in self.rows)


def check_accepted_job_succeeds(job: ObservedJob) -> Iterator[Any]:
    """An accepted job that is not killed succeeds, whichever one host is lost."""
    if job.accepted_job_ids and job.version_count_at_kill is None and not job.has_succeeded():
        yield job


def check_single_run_for_key(job: ObservedJob) -> Iterator[Any]:
    """Submissions with one key make one job."""
    if len({*job.accepted_job_ids, *(row["job_id"] for row in job.rows)}) > 1:
        yield job


def check_single_publication(job: ObservedJob) -> Iterator[Any]:
    """The correct output is published once if the job succeeds, and otherwise never."""
    if not len(job.output_versions) == job.has_correct_output == job.has_succeeded():
        yield job


def check_kill_fences_output(job: ObservedJob) -> Iterator[Any]:
    """No output is published after `flockfork kill` has returned."""
    if job.version_count_at_kill not in (None, len(job.output_versions)):
        yield job


def check_no_temporary_file(job: ObservedJob) -> Iterator[Any]:
    """A final job leaves no temporary file."""
    if job.remaining_paths:
        yield job


RULES = [
    check_accepted_job_succeeds,
    check_single_run_for_key,
    check_single_publication,
    check_kill_fences_output,
    check_no_temporary_file,
]
