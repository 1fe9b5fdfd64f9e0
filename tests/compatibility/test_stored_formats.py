"""Opens the records and files that each earlier release stored. A fixture never changes."""

import json
from pathlib import Path

import pytest
from local_pool import wait_until
from pool_archive import HOST_COUNT, load_pool, read_fork, read_result_checksums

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


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS[2:], ids=lambda path: path.stem)
def test_results_of_an_earlier_release_are_moved_and_restored(create_pool, fixture_path):
    archive = json.loads(fixture_path.read_text())
    pool = create_pool(HOST_COUNT, settings={"retention.max_age_seconds": 1e9})
    load_pool(pool, archive)

    def read_replicas(host_pattern):
        paths = pool.directory.glob(f"{host_pattern}/data/forks/*/result-*")
        return {(path.parent.name, path.name): path.read_bytes() for path in paths}

    expected_replicas = read_replicas("host*")
    for host in ("host2", "host3"):
        pool.run_command("drain", host)
    pool.inject_fault("host2,host3", "kill")
    for host in ("host0", "host1"):
        pool.inject_fault(host, "wipe")
        wait_until(lambda host=host: read_replicas(host) == expected_replicas)
    for fork_id, expected in archive["forks"].items():
        assert read_result_checksums(pool, fork_id) == expected["result_checksums"]
