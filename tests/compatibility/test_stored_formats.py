"""Opens the records and files that each earlier release stored. A fixture never changes."""

import json
from pathlib import Path

import pytest
from pool_archive import HOST_COUNT, load_pool, read_fork

FIXTURE_PATHS = sorted(Path(__file__).parent.glob("*.json"))


def remove_new_fields(actual, expected):
    """Returns `actual` without the dictionary keys that `expected` lacks, at any depth."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: remove_new_fields(actual[key], expected[key]) for key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return [remove_new_fields(*pair) for pair in zip(actual, expected)]
    return actual


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.stem)
def test_pool_of_an_earlier_release_opens_whole_and_forks_again(create_pool, fixture_path):
    archive = json.loads(fixture_path.read_text())
    # A job of `flockfork map` has no uncollected result that would prevent its expiry.
    pool = create_pool(HOST_COUNT, settings={"retention.max_age_seconds": 1e9})
    load_pool(pool, archive)

    assert [fork["fork_id"] for fork in pool.read_json("forks")] == list(archive["forks"])
    for fork_id, expected in archive["forks"].items():
        assert fork_id in pool.run_command("report", fork_id).stdout
        assert remove_new_fields(read_fork(pool, fork_id), expected) == expected
    assert not list(pool.directory.glob("host*/data/quarantine/*"))
    pool.run_command("wait", pool.run_guest("stream_result", 2, 1).stdout.strip())
