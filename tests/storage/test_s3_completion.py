"""Completions of uploads that are slow or get status 409, and buckets in other regions."""

import threading
from dataclasses import replace

import pytest
from storage.fault_proxy import create_s3_error, run_fault_proxy
from storage.publication_jobs import STEPS, PublicationJob, is_published
from storage.s3_server import run_s3_server
from storage.storage_faults import intercept_requests
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

REGION = "eu-west-1"


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


def assert_publication(job, process):
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 0 and is_published(job.read_objects()), error
    assert job.count_uploads() == 0


def test_slow_completion_is_sent_once_and_needs_no_reply(server, tmp_path):
    is_finished = threading.Event()

    def complete_slowly(request):
        is_finished.wait(12)  # Longer than the stall timeout of other requests.
        response = job.proxy.forward_request(request)
        is_finished.wait()
        return replace(response, sent_bytes=0)

    with create_storage_job(server, tmp_path, create_copy_scenario()) as job:
        intercept_requests(job, "commit", 1, complete_slowly)
        try:
            job.assert_success(job.start_map())
        finally:
            is_finished.set()
        assert [request.get_phase() for request in job.proxy.requests].count("commit") == 1


def end_upload_with_conflict(job, step):
    """As AWS, it refuses the completion of `step`, and all later ones of that upload."""
    ended_paths = set()

    def refuse_completion(request):
        ended_paths.add(request.path)
        return create_s3_error(409, "ConditionalRequestConflict")

    def handle_request(request):
        is_ended = request.method == "POST" and request.path in ended_paths
        return (refuse_completion if is_ended else job.proxy.forward_request)(request)

    job.proxy.handle_request = handle_request
    return job.intercept_step(step, refuse_completion)


@pytest.mark.parametrize("step", [name for name, step in STEPS.items() if step.phase == "commit"])
def test_conflict_starts_a_new_upload(server, step):
    with run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        is_reached = end_upload_with_conflict(job, STEPS[step])
        assert_publication(job, job.start_map())
        assert is_reached.is_set()


@pytest.mark.parametrize("options", [["--data-path=direct"], ["--detach"]])
def test_conflict_copies_all_parts_of_the_output(server, tmp_path, options):
    with create_storage_job(server, tmp_path, create_copy_scenario(24_000)) as job:
        error = create_s3_error(409, "ConditionalRequestConflict")
        is_injected = intercept_requests(job, "commit", 1, lambda _: error)
        process = job.start_map(*options)
        if "--detach" in options:
            process = job.pool.start_command("wait", process.communicate(timeout=120)[0].strip())
        job.assert_success(process)
        commit_paths = [row.path for row in job.proxy.requests if row.get_phase() == "commit"]
        assert is_injected.is_set() and len(set(commit_paths)) == len(commit_paths)


def test_every_request_is_signed_for_the_region_of_its_bucket(server):
    def check_region(request):
        if REGION in request.headers.get("authorization", request.path):
            return proxy.forward_request(request)
        error = create_s3_error(301, "PermanentRedirect")
        return replace(error, headers={"x-amz-bucket-region": REGION})

    with run_fault_proxy(server.network) as proxy:
        job = PublicationJob(server, proxy)
        proxy.handle_request = check_region
        assert_publication(job, job.start_map("--data-path=direct"))
