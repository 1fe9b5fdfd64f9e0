"""Jobs whose requests for their output get wrong replies from S3, or none."""

import base64
import contextlib
import json
import os
import random
import signal
import subprocess
import threading
from dataclasses import replace
from pathlib import Path

import pytest
from local_pool import wait_until
from storage.fault_proxy import Response, create_s3_error, run_fault_proxy
from storage.publication_jobs import (
    DOCUMENTED_ACTIONS,
    STEPS,
    PublicationJob,
    is_published,
    restrict_keys,
)
from storage.s3_server import run_s3_server
from storage.storage_faults import intercept_requests, lose_part
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

from promises.client import PREVIOUS_MAP_OUTPUT
from promises.map_scenarios import (
    ALIGNER_SCRIPT,
    POSITION_COUNT,
    POSITION_STEP,
    READ_LENGTH,
    MapScenario,
)
from promises.marked_scenarios import (
    create_marked_scenario,
    find_summary_errors,
    prepare_marked_job,
)

MULTIPART_RECORD_COUNT = 24_000
XML_DECLARATION = b'<?xml version="1.0" encoding="UTF-8"?>\n'


@pytest.fixture(scope="module")
def server(shared_pool):
    key = base64.b64encode(os.urandom(32)).decode()
    with run_s3_server(StorageNetwork(shared_pool), MINIO_KMS_SECRET_KEY=f"key:{key}") as s3_server:
        yield s3_server


@pytest.fixture
def create_publication(server):
    with contextlib.ExitStack() as stack:
        yield lambda: PublicationJob(server, stack.enter_context(run_fault_proxy(server.network)))


@pytest.fixture
def job(server, tmp_path):
    scenario = create_copy_scenario(MULTIPART_RECORD_COUNT)
    with create_storage_job(server, tmp_path, scenario) as storage_job:
        yield storage_job


def cut_body(proxy, request):
    response = proxy.forward_request(request)
    return replace(response, sent_bytes=len(response.encode_reply()) - len(response.body) // 2 - 1)


def delay_until_repeated(proxy, request):
    def count_requests():
        return sum((other.method, other.path) == (request.method, request.path) for other in log)

    log = proxy.requests
    earlier_count = count_requests()
    response = proxy.forward_request(request)
    wait_until(lambda: count_requests() > earlier_count)
    return response


REPLY_FAULTS = {
    "cut_headers": lambda proxy, request: replace(proxy.forward_request(request), sent_bytes=25),
    "cut_body": cut_body,
    "lost_reply": lambda proxy, request: replace(proxy.forward_request(request), sent_bytes=0),
    "lost_request": lambda *_: Response(200, sent_bytes=0),
    "delayed": delay_until_repeated,
    "empty": lambda *_: Response(200),
    "declaration": lambda *_: Response(200, XML_DECLARATION),
    "malformed": lambda *_: Response(200, b"<CompleteMultipartUploadResult><ETag>"),
    "denied": lambda *_: create_s3_error(403, "AccessDenied"),
}


@pytest.mark.parametrize("fault", REPLY_FAULTS)
def test_wrong_reply_to_any_request_gives_no_wrong_output(create_publication, fault):
    runs = []
    for name, step in STEPS.items():
        job = create_publication()
        is_reached = job.intercept_step(
            step, lambda request, proxy=job.proxy: REPLY_FAULTS[fault](proxy, request)
        )
        runs.append((name, job, is_reached, job.start_map()))
    for name, job, is_reached, process in runs:
        error = process.communicate(timeout=300)[1]
        assert is_reached.is_set(), (name, error)
        assert process.returncode == 0 or (fault == "denied" and "AccessDenied" in error), error
        # The cleanup process finishes a publication that `map` could not.
        is_finished_later = "out.bam is published" in error
        if is_finished_later:
            wait_until(lambda: job.count_uploads() == 0)
        assert is_published(job.read_objects()) == (process.returncode == 0 or is_finished_later)
        # Nobody knows the ID of an upload whose creation has lost its reply.
        assert job.count_uploads() <= name.startswith("begin"), name


@pytest.mark.parametrize("phase", ["write", "commit"])
def test_empty_replies_fail_the_job(job, phase):
    intercept_requests(job, phase, float("inf"), lambda _: Response(200, XML_DECLARATION))
    job.assert_failure(job.start_map(), "empty or malformed")


def test_missing_permission_to_delete_fails_before_the_commit(create_publication):
    job = create_publication()
    job.variables |= restrict_keys(job.server, *set(DOCUMENTED_ACTIONS) - {"s3:DeleteObject"})
    process = job.start_map()
    assert "cannot delete the old index" in process.communicate(timeout=120)[1]
    assert not is_published(job.read_objects()) and job.count_uploads() == 0


def test_ended_upload_can_be_a_missing_key(create_publication):
    job = create_publication()

    def rename_error(request):
        response = job.proxy.forward_request(request)
        return create_s3_error(404, "NoSuchKey") if b"NoSuchUpload" in response.body else response

    def fail_commit(request):
        job.proxy.forward_request(request)
        return create_s3_error(400, "InvalidRequest")

    job.proxy.handle_request = rename_error
    job.intercept_step(STEPS["commit_output"], fail_commit)
    # The first search for the new object fails, so that only the fence can find it.
    search_step = STEPS["commit_output"]._replace(phase="head", skipped_count=1)
    job.intercept_step(search_step, lambda _: Response(400))
    process = job.start_map()
    assert process.wait(120) == 0 and is_published(job.read_objects())


@pytest.mark.parametrize("data_path", ["direct", "submitter"])
@pytest.mark.parametrize("can_list_parts", [True, False])
def test_lost_part_is_written_again(job, data_path, can_list_parts):
    if not can_list_parts:
        job.variables |= restrict_keys(job.server, *DOCUMENTED_ACTIONS)
    lost_requests = lose_part(job, 2)
    job.assert_success(job.start_map(f"--data-path={data_path}"))
    assert lost_requests


@pytest.mark.parametrize("step", ["write_output", "write_report", "write_index"])
def test_lost_part_of_any_file_is_written_again(create_publication, step):
    job = create_publication()
    job.variables |= restrict_keys(job.server, *DOCUMENTED_ACTIONS)
    job.intercept_step(STEPS[step], lambda _: Response(200, headers={"etag": '"0"'}))
    process = job.start_map()
    error = process.communicate(timeout=120)[1]
    assert process.returncode == 0 and is_published(job.read_objects()), error
    assert job.count_uploads() == 0


def test_failed_commit_restores_the_old_index_after_a_lost_part(create_publication):
    job = create_publication()
    job.intercept_step(STEPS["write_backup"], lambda _: Response(200, headers={"etag": '"0"'}))
    job.intercept_step(STEPS["commit_output"], lambda _: create_s3_error(400, "InvalidRequest"))
    assert "InvalidRequest" in job.start_map().communicate(timeout=120)[1]
    assert not is_published(job.read_objects()) and job.count_uploads() == 0


def end_upload_at_first_write(job):
    def end_upload(request):
        job.server.abort_uploads(job.output_name)
        return job.proxy.forward_request(request)

    return intercept_requests(job, "write", 1, end_upload)


def test_statistics_count_the_ranges_of_a_replaced_upload_once(server, tmp_path):
    scenario = create_marked_scenario(random.Random(1), pair_count=100_000)
    path = tmp_path / "out.cram"
    with create_storage_job(server, tmp_path, scenario) as job:
        is_ended = end_upload_at_first_write(job)
        process = job.start_map("--clones=2", *prepare_marked_job(scenario, path))
        assert process.wait(300) == 0 and is_ended.is_set(), process.stderr.read()
        assert job.proxy.list_hosts("write") & {"host1", "host2", "host3", "host4"}
        for suffix in ("", ".crai"):
            Path(f"{path}{suffix}").write_bytes(job.read_content(job.output_name + suffix))
    command = ["samtools", "view", "--input-fmt-option=decode_md=0", path]
    has_expected_records = subprocess.check_output(command) == scenario.expected_output
    assert has_expected_records and list(find_summary_errors(path)) == []


@pytest.mark.parametrize("data_path", ["direct", "submitter"])
def test_upload_that_the_server_has_ended_is_replaced(job, data_path):
    is_ended = end_upload_at_first_write(job)
    job.assert_success(job.start_map(f"--data-path={data_path}"))
    assert is_ended.is_set()


@pytest.mark.parametrize("can_list_parts", [True, False])
def test_repeated_part_with_another_etag_is_accepted(job, can_list_parts):
    job.server.enable_encryption(job.bucket_url)
    if not can_list_parts:
        job.variables |= restrict_keys(job.server, *DOCUMENTED_ACTIONS)
    etags = set()

    def write_twice(request):
        responses = [job.proxy.forward_request(request) for _ in range(2)]
        etags.update(response.headers["etag"] for response in responses)
        return responses[0]

    intercept_requests(job, "write", 1, write_twice)
    job.assert_success(job.start_map())
    assert len(etags) == 2


def test_part_has_one_content_beside_task_files(job, tmp_path):
    command = ["sh", "-c", 'sed -n p "$0"; echo trailer', "{}"]
    output = job.scenario.expected_output + b"trailer\n"
    job.scenario = replace(job.scenario, command=command, expected_output=output)
    job.assert_success(job.start_map(f"--collect-directory={tmp_path}/files"))
    writes = [request for request in job.proxy.requests if request.get_phase() == "write"]
    assert len({(write.path, write.body) for write in writes}) == len({w.path for w in writes})


def test_parts_get_the_checksum_that_object_lock_demands(job):
    def demand_checksum(request):
        if "content-md5" in request.headers:
            return job.proxy.forward_request(request)  # MinIO verifies it.
        message = "Content-MD5 OR x-amz-checksum- HTTP header is required with Object Lock"
        return create_s3_error(400, "InvalidRequest", message)

    intercept_requests(job, "write", float("inf"), demand_checksum)
    job.assert_success(job.start_map())


@pytest.mark.parametrize("options", [[], ["--data-path=direct"]])
def test_signal_during_the_creation_leaves_no_upload(job, options):
    is_started = threading.Event()

    def send_signal(request):
        response = job.proxy.forward_request(request)
        is_started.wait()
        process.terminate()
        return response

    intercept_requests(job, "begin", 1, send_signal)
    process = job.start_map(*options)
    is_started.set()
    assert process.wait(120) in (-signal.SIGTERM, 128 + signal.SIGTERM)
    wait_until(lambda: job.count_partial_outputs() == 0)


def test_signal_ends_a_creation_without_a_reply(job):
    def send_signal(_):
        wait_until(lambda: processes)[0].terminate()
        processes[0].wait()
        return Response(503)

    processes = []
    intercept_requests(job, "begin", float("inf"), send_signal)
    processes.append(job.start_map())
    assert processes[0].wait(100) == -signal.SIGTERM


@pytest.mark.parametrize("data_path", ["direct", "submitter"])
def test_abort_follows_the_running_writes(job, data_path):
    is_started, is_aborted = threading.Event(), threading.Event()
    overlaps = []

    def send_signal(request):
        is_started.wait()
        process.terminate()
        overlaps.append(is_aborted.wait(0.3))
        return job.proxy.forward_request(request)

    def record_abort(request):
        if job.proxy.list_hosts("write"):  # The probe's upload has no part.
            is_aborted.set()
        return job.proxy.forward_request(request)

    intercept_requests(job, "write", 1, send_signal)
    intercept_requests(job, "abort", float("inf"), record_abort)
    process = job.start_map(f"--data-path={data_path}")
    is_started.set()
    assert process.wait(120) == 128 + signal.SIGTERM
    assert wait_until(lambda: overlaps) == [False] and is_aborted.is_set()


def test_cleanup_after_sigkill_renews_its_keys(job, tmp_path):
    old_keys, new_keys = (job.server.create_temporary_credentials() for _ in range(2))
    (tmp_path / "keys").write_text(json.dumps(old_keys | {"Expiration": "2000-01-01T00:00:00Z"}))
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat '{tmp_path}/keys'\n")
    job.variables |= {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    job.variables |= {"AWS_CONFIG_FILE": f"{tmp_path}/config"}

    def expire_keys(_):
        (tmp_path / "keys").write_text(json.dumps(new_keys))
        wait_until(lambda: processes)[0].kill()
        return Response(503)

    def check_keys(request):
        if request.headers["x-amz-security-token"] != new_keys["SessionToken"]:
            return create_s3_error(400, "ExpiredToken")
        return job.proxy.forward_request(request)

    processes = []
    intercept_requests(job, "write", float("inf"), expire_keys)
    intercept_requests(job, "abort", float("inf"), check_keys)
    processes.append(job.start_map())
    assert processes[0].wait(120) == -signal.SIGKILL
    wait_until(lambda: job.count_partial_outputs() == 0)
    assert job.read_output() == PREVIOUS_MAP_OUTPUT


@pytest.mark.parametrize("loses_upload", [False, True])
def test_sorted_job_survives_a_loss_in_s3(server, tmp_path, loses_upload):
    generator, letters = random.Random(1), b"ACGT" * 64
    bases = [generator.randbytes(READ_LENGTH).translate(letters) for _ in range(400_000)]
    text = b"".join(b">read%d\n%s\n" % read for read in enumerate(bases))
    order = sorted((1 + i * POSITION_STEP % POSITION_COUNT, i) for i in range(len(bases)))
    row = b"read%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t*\n"
    output = b"".join(row % (i, position, READ_LENGTH, bases[i]) for position, i in order)
    command = ["perl", "-e", ALIGNER_SCRIPT, "{}"]
    scenario = MapScenario([[text]], ["--clones=3", "--sort"], command, False, output, is_bam=True)
    with create_storage_job(server, tmp_path, scenario) as job:
        if loses_upload:
            end_upload_at_first_write(job)
        else:
            lose_part(job, 1)
        job.assert_success(job.start_map("--data-path=direct"))
        assert any("partNumber=2&" in request.path for request in job.proxy.requests)
        (tmp_path / "out.bam").write_bytes(job.read_content(job.output_name))
        index = subprocess.check_output(["samtools", "index", "-o-", tmp_path / "out.bam"])
        assert job.read_content(f"{job.output_name}.bai") == index
