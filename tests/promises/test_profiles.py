"""A short episode of each profile that test_random_faults.py does not run."""

import pytest

from promises.local_check import PROFILES
from promises.test_random_faults import run_checked_episode

COVERED_PROFILES = ("mixed", "repeat-partial", "tasks-mixed", "backlog-partial")


@pytest.mark.parametrize("profile", [name for name in PROFILES if name not in COVERED_PROFILES])
def test_profile_keeps_the_promises(profile, tmp_path):
    transport = ("multicast", "relay")[list(PROFILES).index(profile) % 2]
    is_short = "faultless" in profile and "resident" not in profile  # `serve` must start first.
    overrides = {"episode_seconds": 4 if is_short else 9}
    if profile.startswith("backlog"):
        overrides |= {"has_backlog": True, "job_count": 6}
    max_image_mib = 24 if profile.startswith(("repeat", "resident", "detached", "backlog")) else 8
    coverage = run_checked_episode(transport, profile, max_image_mib, tmp_path, **overrides)
    assert coverage["forks committed"] + coverage["map ok"] > 0
