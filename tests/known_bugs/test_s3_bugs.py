"""Expected failures for the known issues of outputs in S3."""

import contextlib
import http.client
import subprocess
import threading

import pytest
from local_pool import wait_until
from storage.fault_proxy import Response, run_fault_proxy
from storage.publication_jobs import BAM, STEPS, PublicationJob, is_published
from storage.s3_server import MINIO_PORT, run_s3_server
from storage.storage_faults import lose_part
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork


class KnownBugError(Exception):
    pass


pytestmark = pytest.mark.xfail(
    raises=KnownBugError, strict=True, reason="see docs/known-issues.md"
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


@contextlib.contextmanager
def hold_write(server, write):
    """Sends the body of the request `write` only at the end of the context."""
    connection = http.client.HTTPConnection(server.network.address, MINIO_PORT)
    with contextlib.closing(connection):
        server.network.call_inside(connection.connect)
        # MinIO asks for the body once it has found the upload.
        connection.request("PUT", write.path, headers=write.headers | {"expect": "100-continue"})
        assert connection.sock.recv(4096).startswith(b"HTTP/1.1 100")
        yield
        connection.send(write.body)
        connection.getresponse()


def test_slow_part_that_overlaps_the_abort_leaves_no_upload(server):
    def abort_during_write(request):
        with hold_write(server, request):
            wait_until(lambda: processes)[0].terminate()
            processes[0].wait(120)
        is_written.set()
        return Response(503)

    processes, is_written = [], threading.Event()
    with run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        job.intercept_step(STEPS["write_output"], abort_during_write)
        processes.append(job.start_map())
        assert is_written.wait(120) and not is_published(job.read_objects())
    if uploads := server.list_uploads(f"{job.bucket_url}/{BAM}"):
        raise KnownBugError(uploads)


def test_repeated_part_that_overlaps_the_completion_leaves_no_upload(server):
    def commit_during_write(request):
        write = next(other for other in proxy.requests if other.get_phase() == "write")
        with hold_write(server, write):
            return proxy.forward_request(request)

    with run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        job.intercept_step(STEPS["commit_output"], commit_during_write)
        assert job.start_map().wait(120) == 0 and is_published(job.read_objects())
    if uploads := server.list_uploads(f"{job.bucket_url}/{BAM}"):
        raise KnownBugError(uploads)
