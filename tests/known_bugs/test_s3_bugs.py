"""Expected failures for the known issues of outputs in S3."""

import contextlib
import http.client
import subprocess
import threading

import pytest
from local_pool import wait_until
from storage.fault_proxy import Response, create_s3_error, run_fault_proxy
from storage.publication_jobs import BAM, STEPS, PublicationJob, is_published
from storage.s3_server import MINIO_PORT, run_s3_server
from storage.storage_faults import intercept_requests, lose_part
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


def test_attached_job_survives_an_upload_that_ends_at_the_commit(server, tmp_path):
    def end_upload(request):
        server.abort_uploads(job.output_name)
        return job.proxy.forward_request(request)

    with create_storage_job(server, tmp_path, create_copy_scenario()) as job:
        is_ended = intercept_requests(job, "commit", 1, end_upload)
        process = job.start_map()
        error = process.communicate(timeout=300)[1]
        assert is_ended.is_set(), error
        if "NoSuchUpload" in error:
            raise KnownBugError(error)
        assert process.returncode == 0 and job.read_output() == job.scenario.expected_output, error


def test_successor_publishes_an_index_whose_upload_has_ended(create_pool):
    def refuse_completion(request):
        ended_paths.add(request.path)
        return create_s3_error(409, "ConditionalRequestConflict")

    def handle_request(request):
        if request.host in killed_hosts:
            return Response(503)
        is_ended = request.method == "POST" and request.path in ended_paths
        return (refuse_completion if is_ended else proxy.forward_request)(request)

    def kill_controller(request):
        response = refuse_completion(request)
        killed_hosts.add(request.host)
        pool.inject_fault(request.host, "kill")
        return response

    def find_final_record():
        record = pool.read_json("inspect", job_id)
        return None if record["state"] in ("queued", "running") else record

    ended_paths, killed_hosts = set(), set()
    pool = create_pool(4, settings={"job_retry_timeout_seconds": 1})
    with run_s3_server(StorageNetwork(pool)) as server, run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        proxy.handle_request = handle_request
        is_reached = job.intercept_step(STEPS["commit_index"], kill_controller)
        process = job.start_map("--detach", "--clone-hosts=host1,host2,host3")
        job_id = process.communicate(timeout=120)[0].strip()
        assert is_reached.wait(120)
        record = wait_until(find_final_record, 240)
        if record["state"] != "succeeded" and "status 409" in record["failure_reason"]:
            raise KnownBugError(record["state"], record["failure_reason"])
        assert record["state"] == "succeeded" and is_published(job.read_objects()), record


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
