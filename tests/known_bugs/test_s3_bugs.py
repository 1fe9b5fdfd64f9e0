"""Expected failures for the README's known issues of outputs in S3."""

import subprocess

import pytest
from storage.s3_server import run_s3_server
from storage.storage_faults import lose_part
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork


class KnownBugError(Exception):
    pass


pytestmark = pytest.mark.xfail(
    raises=KnownBugError, strict=True, reason="see the known issues in README.md"
)


@pytest.fixture
def server(create_pool):
    with run_s3_server(StorageNetwork(create_pool(4))) as s3_server:
        yield s3_server


def test_attached_job_survives_a_lost_part_without_a_copy(server, tmp_path):
    (directory := tmp_path / "spool").mkdir()
    script = 'mount -t tmpfs -o size=256m spool "$TMPDIR" && exec "$@"'
    with create_storage_job(server, tmp_path, create_copy_scenario(24_000)) as job:
        lose_part(job, 2)
        arguments = job.format_arguments("--fork-timeout-ms=60000", "--data-path=submitter")
        result = subprocess.run(
            ["unshare", "-m", "sh", "-c", script, "sh", job.pool.flockfork_path, "map", *arguments],
            env=job.pool.environment | job.variables | {"TMPDIR": str(directory)},
            capture_output=True,
            text=True,
            timeout=300,
        )
        if "part 2 is missing" in result.stderr:
            raise KnownBugError(result.stderr)
        assert job.read_output() == job.scenario.expected_output, result.stderr
