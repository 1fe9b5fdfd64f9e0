"""Expected failures for the README's known issues of outputs in S3."""

import subprocess
import threading

import pytest
from storage.fault_proxy import run_fault_proxy
from storage.publication_jobs import CSI, STEPS, PublicationJob
from storage.s3_server import run_s3_server
from storage.storage_faults import lose_part
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork


class KnownBugError(Exception):
    pass


pytestmark = pytest.mark.xfail(raises=KnownBugError, reason="see the known issues in README.md")


@pytest.fixture
def server(create_pool):
    with run_s3_server(StorageNetwork(create_pool(4))) as s3_server:
        yield s3_server


def test_late_deletion_spares_a_later_index(server):
    is_released, is_forwarded = threading.Event(), threading.Event()
    hosts = []

    def delay_deletion(request):
        hosts.append(request.host)
        job.pool.inject_fault(request.host, "kill")
        is_released.wait(180)
        response = proxy.forward_request(request)
        is_forwarded.set()
        return response

    with run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        job.intercept_step(STEPS["delete_placeholder"], delay_deletion)
        job_id = job.start_map("--detach", "--clone-hosts=host1,host2").stdout.read().strip()
        job.pool.run_command("wait", job_id)
        server.write_object(f"{job.bucket_url}/{CSI}", b"a later index")
        is_released.set()
        assert is_forwarded.wait(60)
        if CSI not in job.read_objects():
            raise KnownBugError(f"the request of {hosts[0]} has deleted {CSI}")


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
