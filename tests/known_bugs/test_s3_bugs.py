"""Expected failures for the README's known issues of outputs in S3."""

import subprocess
import threading

import pytest
from storage.fault_proxy import run_fault_proxy
from storage.publication_jobs import BAI, BAM, STEPS, PublicationJob
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_faults import lose_part
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

from promises.map_scenarios import ALIGNER_SCRIPT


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


@pytest.mark.xfail(raises=KnownBugError, strict=False, reason="under load, the deletion expires")
def test_unsorted_job_spares_the_index_of_a_concurrent_job(server):
    is_deleting = threading.Event()

    def delay_commit(request):
        is_deleting.wait(120)
        return proxy.forward_request(request)

    def delay_deletion(request):
        if request.get_phase() == "delete" and f"/{BAI}?" in request.path:
            is_deleting.set()
            process.wait(120)
        return other_proxy.forward_request(request)

    with run_fault_proxy(server.network) as proxy, run_fault_proxy(server.network) as other_proxy:
        job = PublicationJob(server, proxy)
        is_committing = job.intercept_step(STEPS["commit_output"], delay_commit)
        other_proxy.handle_request = delay_deletion
        process = job.start_map()
        assert is_committing.wait(120)
        job.pool.run_command(
            *("map", "--clones=1", "--fork-timeout-ms=60000", f"--input={job.bucket_url}/in.fa"),
            *(f"--output={job.bucket_url}/{BAM}", "--", "perl", "-e", ALIGNER_SCRIPT, "{}"),
            env=job.pool.environment | format_s3_variables(other_proxy.endpoint_url),
        )
        is_deleting.set()
        assert process.wait(120) == 0
        if BAI not in job.read_objects():
            raise KnownBugError(f"the sorted job has succeeded, but {BAI} is missing")
