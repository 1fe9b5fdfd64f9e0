"""A small run of the cohort check, and observations that its rules must reject."""

import pytest
from jobs.job_site import HOST_SETTINGS, open_job_site

from promises.cohort import Cohort
from promises.rules.jobs import RULES, ObservedJob


def test_detached_jobs_keep_the_promises_under_faults(create_pool):
    with open_job_site(create_pool(4, settings=HOST_SETTINGS)) as site:
        cohort = Cohort(site, seed="1", job_count=12, largest_seconds=12)
        assert not list(map(str, cohort.find_violations(fault_count=5)))


@pytest.mark.parametrize(
    "defect, expected_rule",
    [
        ({"rows": [], "output_versions": [], "has_correct_output": False}, "accepted_job_succeeds"),
        ({"accepted_job_ids": ["j1", "j2"]}, "single_run_for_key"),
        ({"output_versions": [(1, 1), (2, 2)]}, "single_publication"),
        ({"has_correct_output": False}, "single_publication"),
        ({"version_count_at_kill": 0}, "kill_fences_output"),
        ({"remaining_paths": [".flockfork-map-0"]}, "no_temporary_file"),
    ],
)
def test_rules_reject_a_defective_job(defect, expected_rule):
    job = ObservedJob("key", ["j1"], [{"job_id": "j1", "state": "succeeded"}], [(1, 1)], True)
    vars(job).update(defect)
    assert [rule.__name__ for rule in RULES if list(rule(job))] == [f"check_{expected_rule}"]
