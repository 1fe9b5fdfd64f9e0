"""Opens the records and files that each earlier release stored. A fixture never changes."""

import json
import re
from pathlib import Path

import pytest
from jobs.job_samples import Sample
from local_pool import wait_until
from pool_archive import (
    HOST_COUNT,
    PARENT_NAME,
    SERVING_SETTING,
    decode_bytes,
    load_pool,
    read_fork,
    read_jobs,
    read_result_checksums,
)

FIXTURE_PATHS = sorted(Path(__file__).parent.glob("*.json"))
JOB_FIXTURE_PATHS = FIXTURE_PATHS[5:]  # From 0.6.0-pre on.
PLATFORM_MISMATCH = re.compile(r"its (CPU lacks|XSAVE layout is|kernel \S+ is older)")


@pytest.fixture
def load_fixture(create_pool):
    def create_loaded_pool(fixture_path, settings=None):
        archive = json.loads(fixture_path.read_text())
        # Nothing else prevents the expiry of a job, or of a fork without uncollected results.
        settings = {"retention.max_age_seconds": 1e9} | (settings or {})
        pool = create_pool(HOST_COUNT, settings=settings)
        load_pool(pool, archive)
        return pool, archive

    return create_loaded_pool


def remove_new_fields(actual, expected):
    """Returns `actual` without the dictionary keys that `expected` lacks, at any depth."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        return {key: remove_new_fields(actual[key], expected[key]) for key in expected}
    if isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        return [remove_new_fields(*pair) for pair in zip(actual, expected)]
    return actual


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.stem)
def test_pool_of_an_earlier_release_opens_whole_and_forks_again(load_fixture, fixture_path):
    pool, archive = load_fixture(fixture_path)

    assert [fork["fork_id"] for fork in pool.read_json("forks")] == list(archive["forks"])
    for fork_id, expected in archive["forks"].items():
        assert fork_id in pool.run_command("report", fork_id).stdout
        assert remove_new_fields(read_fork(pool, fork_id), expected) == expected
    assert not list(pool.directory.glob("host*/data/quarantine/*"))
    pool.run_command("wait", pool.run_guest("stream_result", 2, 1).stdout.strip())


@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS[2:], ids=lambda path: path.stem)
def test_results_of_an_earlier_release_are_moved_and_restored(load_fixture, fixture_path):
    pool, archive = load_fixture(fixture_path)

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


@pytest.mark.parametrize("fixture_path", JOB_FIXTURE_PATHS, ids=lambda path: path.stem)
def test_job_records_and_history_of_an_earlier_release_open(load_fixture, fixture_path, tmp_path):
    pool, archive = load_fixture(fixture_path, {"job_retry_timeout_seconds": 1})
    expected_jobs = json.loads(decode_bytes(archive["jobs"]))
    (queued_job,) = (job for job in expected_jobs.values() if job["state"] == "queued")
    del expected_jobs[queued_job["job_id"]]
    assert remove_new_fields(read_jobs(pool), expected_jobs) == expected_jobs

    oldest_failure = next(job for job in expected_jobs.values() if job["state"] == "failed")
    assert "missing.fq" in pool.run_command("logs", oldest_failure["job_id"]).stdout

    sample = Sample(tmp_path / "out.sam")
    for key in ("archived", "recent"):
        options = ["--detach", f"--job-key={key}", f"--parent={PARENT_NAME}", "--clones=1"]
        result = pool.run_command("map", *options, *sample.format_options(), check=False)
        (job_id,) = (job_id for job_id, job in expected_jobs.items() if job["job_key"] == key)
        assert result.returncode == 1 and job_id in result.stderr

    # A controller reads the stored specification, whose directory no longer exists.
    assert pool.run_command("wait", queued_job["job_id"], check=False).returncode == 1
    failure_reason = read_jobs(pool)[queued_job["job_id"]]["failure_reason"]
    assert str(Path(queued_job["output"]).parent) in failure_reason


@pytest.mark.parametrize("fixture_path", JOB_FIXTURE_PATHS, ids=lambda path: path.stem)
def test_detached_parent_of_an_earlier_release_is_repaired_and_runs_a_job(
    load_fixture, fixture_path, tmp_path
):
    pool, archive = load_fixture(fixture_path, {SERVING_SETTING: True})

    def has_two_replicas():
        return [row["replica_count"] for row in pool.read_json("parents")] == [2]

    wait_until(has_two_replicas)
    pool.inject_fault("host0", "kill")  # It has a replica, and the parent's files were on it.
    wait_until(lambda: not has_two_replicas())
    wait_until(has_two_replicas)

    sample = Sample(tmp_path / "out.sam", commands={0: f"check {archive['stored_file_path']}"})
    options = [f"--parent={PARENT_NAME}", "--clones=2", "--host=host1", *sample.format_options()]
    result = pool.run_command("map", *options, check=False)
    if PLATFORM_MISMATCH.search(result.stderr):
        pytest.skip(f"the image is from a machine with another CPU or kernel: {result.stderr}")
    assert result.returncode == 0, result.stderr
    assert sample.has_correct_output()
