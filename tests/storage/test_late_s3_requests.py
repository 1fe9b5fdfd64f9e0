"""Requests of one job that reach S3 after somebody else has replaced its output or an index."""

import contextlib
import copy
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from storage.fault_proxy import create_s3_error, run_fault_proxy
from storage.publication_jobs import BAI, BAM, CSI, REPORT, STEPS, PublicationJob, Step
from storage.publication_jobs import CRAI, CRAM, FLAGSTAT, METRICS, is_published
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork

from promises.map_scenarios import ALIGNER_SCRIPT, READ_LENGTH


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


@pytest.fixture
def job(server):
    with run_fault_proxy(server.network) as proxy:
        yield PublicationJob(server, proxy)


@pytest.fixture
def cram_job(server):
    with run_fault_proxy(server.network) as proxy:
        yield PublicationJob(server, proxy, is_cram=True)


def replace_output(job, endpoint_url, *options):
    input_url = f"{job.server.create_bucket()}/in.fa"
    job.server.write_object(input_url, b">read7\n%s\n" % (b"C" * READ_LENGTH))
    options += (f"--reference={job.bucket_url}/genome.fa",) * job.is_cram
    job.pool.run_command(
        *("map", "--clones=1", "--fork-timeout-ms=60000", *options, f"--input={input_url}"),
        *(f"--output={job.bucket_url}/{job.keys[0]}", "--", "perl", "-e", ALIGNER_SCRIPT, "{}"),
        env=job.pool.environment | format_s3_variables(endpoint_url),
    )


def run_later_job(job, *options):
    """Replaces the output of `job`, without its proxy. Returns the bucket's objects."""
    replace_output(job, job.server.endpoint_url, *options)
    return job.read_objects()


@contextlib.contextmanager
def delay_step(job, step, *options):
    """Runs the block while the job's request of `step` is on its way. Yields the process."""
    is_released = threading.Event()

    def delay_request(request):
        is_released.wait()
        return job.proxy.forward_request(request)

    is_held = job.intercept_step(step, delay_request)
    process = job.start_map(*options)
    try:
        assert is_held.wait(90)
        yield process
    finally:
        is_released.set()
    process.wait(120)


def delete_old_indexes(job):
    for key in (BAI, CSI):
        job.server.delete_object(f"{job.bucket_url}/{key}")


@pytest.mark.parametrize("step", ["commit_index", "delete_placeholder", "commit_report"])
def test_late_request_spares_the_files_of_a_later_job(job, step):
    with delay_step(job, STEPS[step]) as process:
        objects = run_later_job(job, "--sort", f"--report={job.bucket_url}/{REPORT}")
    assert process.returncode == 0 and job.read_objects() == objects and job.count_uploads() == 0


@pytest.mark.parametrize("step", ["commit_index", "commit_flagstat", "commit_metrics"])
def test_late_request_spares_the_index_and_statistics_of_a_later_cram(cram_job, step):
    job = cram_job
    names = {"report": REPORT, "flagstat": FLAGSTAT, "duplicate-metrics": METRICS}
    options = [f"--{option}={job.bucket_url}/{key}" for option, key in names.items()]
    with delay_step(job, job.steps[step]) as process:
        objects = run_later_job(job, "--sort", "--mark-duplicates", *options)
    assert process.returncode == 0 and job.read_objects() == objects and job.count_uploads() == 0


def test_late_crai_does_not_stay_beside_an_unsorted_cram(cram_job):
    with delay_step(cram_job, cram_job.steps["commit_index"]) as process:
        output = run_later_job(cram_job)[CRAM]
    objects = cram_job.read_objects()
    assert process.returncode == 0 and CRAI not in objects and objects[CRAM] == output


@pytest.mark.parametrize("has_old_indexes", [False, True])
def test_late_index_does_not_stay_beside_an_output_without_one(job, has_old_indexes):
    if not has_old_indexes:
        delete_old_indexes(job)
    with delay_step(job, Step("commit", BAI, int(has_old_indexes))) as process:
        output = run_later_job(job)[BAM]
    objects = job.read_objects()
    assert process.returncode == 0 and objects.keys() == {BAM, REPORT} and objects[BAM] == output
    assert json.loads(objects[REPORT])["state"] == "succeeded"  # The later job has no report.


@pytest.mark.parametrize("skipped_count", [1, 2], ids=["placeholder", "index"])
def test_replaced_job_leaves_its_object_to_the_later_job(job, skipped_count):
    """MinIO ignores the condition of a deletion, which could follow the later job's index."""
    commit_lock = threading.Lock()  # The later job repeats a commit that stalls.

    def serialize_request(request):
        with commit_lock:
            return proxy.forward_request(request)

    def commit_after_job(request):
        with commit_lock, delay_step(job, Step("head", BAI, skipped_count)) as process:
            response = proxy.forward_request(request)
        return response if process.returncode == 0 else create_s3_error(400, "InvalidRequest")

    with run_fault_proxy(job.server.network) as proxy:
        later_job = copy.copy(job)
        later_job.proxy, later_job.variables = proxy, format_s3_variables(proxy.endpoint_url)
        proxy.handle_request = serialize_request
        later_job.intercept_step(STEPS["commit_output"], commit_after_job)
        assert later_job.start_map().wait(120) == 0 and is_published(job.read_objects())
    deletions = [request for request in job.proxy.requests if request.get_phase() == "delete"]
    assert not [request for request in deletions if f"/{BAI}?" in request.path]


def test_late_report_spares_the_file_of_a_later_job(job, tmp_path):
    job.report_name = tmp_path / REPORT
    with delay_step(job, STEPS["commit_index"]) as process:
        run_later_job(job, "--sort", f"--report={job.report_name}")
        report = job.report_name.read_text()
    assert process.returncode == 0 and job.report_name.read_text() == report
    assert list(tmp_path.iterdir()) == [job.report_name]


@pytest.mark.parametrize("step", ["invalidate_first_index", "commit_index"])
def test_failed_job_restores_no_index_beside_a_later_output(job, step):
    # After the failed commit, the request of "commit_index" restores the backup.
    job.intercept_step(STEPS["commit_output"], lambda _: create_s3_error(400, "InvalidRequest"))
    with delay_step(job, STEPS[step]) as process:
        objects = run_later_job(job, "--sort")
    assert process.returncode == 1 and job.count_uploads() == 0
    assert job.read_objects() | {REPORT: b""} == objects | {REPORT: b""}


def test_unsorted_job_spares_the_index_of_a_concurrent_job(job):
    is_deleting, has_index, is_deleted = (threading.Event() for _ in range(3))

    def delay_deletion(request):
        if request.get_phase() != "delete" or f"/{BAI}?" not in request.path:
            return proxy.forward_request(request)
        is_deleting.set()
        has_index.wait(120)
        response = proxy.forward_request(request)
        is_deleted.set()
        return response

    def commit_before_deletion(request):
        response = job.proxy.forward_request(request)
        has_index.set()
        is_deleted.wait(120)
        return response

    job.intercept_step(STEPS["commit_index"], commit_before_deletion)
    with run_fault_proxy(job.server.network) as proxy, ThreadPoolExecutor() as executor:
        proxy.handle_request = delay_deletion
        with delay_step(job, STEPS["commit_output"]) as process:
            other_job = executor.submit(replace_output, job, proxy.endpoint_url)
            assert is_deleting.wait(120)
        other_job.result()
    objects = job.read_objects()
    assert process.returncode == 0 and is_published(objects) and job.count_uploads() == 0


def test_upload_that_another_job_has_aborted_is_repeated(job):
    job.intercept_step(STEPS["write_index"], lambda _: create_s3_error(404, "NoSuchUpload"))
    assert job.start_map().wait(120) == 0 and is_published(job.read_objects())


def test_server_can_refuse_conditions_and_presigned_requests(job):
    def refuse_request(request):
        has_condition = request.headers.keys() & {"if-match", "if-none-match"}
        if request.method == "POST" and has_condition:
            return create_s3_error(501, "NotImplemented")
        if "X-Amz-Signature" in request.path:
            return create_s3_error(403, "AccessDenied")
        return job.proxy.forward_request(request)

    job.proxy.handle_request = refuse_request
    assert job.start_map().wait(120) == 0 and is_published(job.read_objects())


def test_late_deletion_spares_a_later_index(create_pool):
    is_released, is_forwarded = threading.Event(), threading.Event()

    def delay_deletion(request):
        job.pool.inject_fault(request.host, "kill")
        is_released.wait(180)
        response = proxy.forward_request(request)
        is_forwarded.set()
        return response

    network = StorageNetwork(create_pool(4))
    with run_s3_server(network) as own_server, run_fault_proxy(network) as proxy:
        job = PublicationJob(own_server, proxy)
        job.intercept_step(STEPS["delete_placeholder"], delay_deletion)
        job_id = job.start_map("--detach", "--clone-hosts=host1,host2").stdout.read().strip()
        job.pool.run_command("wait", job_id)
        own_server.write_object(f"{job.bucket_url}/{CSI}", b"a later index")
        is_released.set()
        assert is_forwarded.wait(60) and CSI in job.read_objects()
