"""Two cases of tests/traffic_matrix.py, which has the whole matrix."""

import pytest
from traffic_matrix import Case, run_case


@pytest.mark.parametrize(
    "fault, transport, cache_state",
    [("takeover", "multicast", "cached"), ("partition", "relay", "cached")],
)
def test_64_clones_cause_no_implosion(fault, transport, cache_state):
    figures = run_case(Case(fault, transport, cache_state))
    assert figures.is_within_bounds(), figures
