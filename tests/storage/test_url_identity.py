"""Which URLs name one input and one version of it, and which of their parts are secret."""

import base64
import json
import re
import subprocess
import threading
from dataclasses import replace

import pytest
from local_pool import wait_until
from storage import storage_faults
from storage.fault_proxy import Response
from storage.s3_server import run_s3_server
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import StorageNetwork

CHECKSUM_BYTES = 10


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


@pytest.fixture
def job(server, tmp_path):
    with create_storage_job(server, tmp_path, create_copy_scenario(100), "http", "file") as job:
        yield job


@pytest.mark.parametrize("option", ["--output", "--report"])
def test_other_spelling_of_the_input_is_not_overwritten(job, option):
    name = job.input_names[0]
    other_names = ("S" + name[1:], name.replace(job.bucket_url, job.bucket_url + "/"))
    cases = [(name, other_name) for other_name in other_names] + [(job.input_values[0], name)]
    output_name = job.output_name
    for job.input_values[0], other_name in cases:
        job.output_name = other_name if option == "--output" else output_name
        process = job.start_map(*([f"--report={other_name}"] if option == "--report" else []))
        assert f"{option} would overwrite the input" in process.communicate(timeout=120)[1]
        assert job.read_content(name) == job.scenario.expected_output


def test_job_key_compares_queries_without_their_signatures(job):
    def submit_job(url):
        job.input_values = [url]
        return job.start_map("--detach", f"--job-key={job.directory}").communicate(timeout=120)

    url = job.input_values[0]
    job_id, _ = submit_job(url)
    job.assert_success(job.pool.start_command("wait", job_id.strip()))
    assert submit_job(url.replace("X-Amz-Signature=", "X-Amz-Signature=0")) == (job_id, "")
    for other_url in (url + "&versionId=2", url + "&sample=2"):
        assert "other inputs" in submit_job(other_url)[1]


@pytest.mark.parametrize("scheme", ["s3", "http"])
def test_job_key_compares_the_etag_of_an_input_that_exists(server, job, scheme):
    def submit_job():
        return job.start_map("--detach", f"--job-key={job.directory}").communicate(timeout=120)

    name = job.input_names[0]
    if scheme == "s3":
        job.input_values = [name]
    job_id, _ = submit_job()
    job.assert_success(job.pool.start_command("wait", job_id.strip()))
    assert submit_job() == (job_id, "")
    server.write_object(name, server.read_object(name)[::-1])
    error = submit_job()[1]
    assert f"the ETag of the input {scheme}://" in error and "Signature" not in error
    server.delete_object(name)
    assert submit_job() == (job_id, "")


def test_job_key_accepts_a_weakened_etag_and_a_mirror_with_another_time(job):
    def submit_job(etag, day):
        def replace_version(request):
            response = job.proxy.forward_request(request)
            version = {"etag": etag, "last-modified": f"{day} Jan 2024 00:00:00 GMT"}
            return replace(response, headers=response.headers | version)

        job.proxy.handle_request = replace_version
        return job.start_map("--detach", f"--job-key={job.directory}").communicate(timeout=120)

    job_id, _ = submit_job('"a"', "Mon, 01")
    job.assert_success(job.pool.start_command("wait", job_id.strip()))
    assert submit_job('W/"a"', "Mon, 01") == (job_id, "")
    assert submit_job('"a"', "Tue, 02") == (job_id, "")
    assert "another request" in submit_job('W/"a"', "Tue, 02")[1]
    assert "another request" in submit_job('"b"', "Mon, 01")[1]


def test_job_key_matches_a_stored_digest_without_queries(job):
    def submit_job():
        return job.start_map("--detach", f"--job-key={job.directory}").communicate(timeout=120)

    job_id, _ = submit_job()
    job.assert_success(job.pool.start_command("wait", job_id.strip()))
    key = f"/flockfork/job-service/finished/{job_id.strip()}"
    (entry,) = json.loads(job.pool.run_etcdctl("store0", "get", "-w", "json", key))["kvs"]
    # A failure_reason replaces all but 16 bytes of the digest. A checksum is optional.
    record = base64.b64decode(entry["value"])[CHECKSUM_BYTES:]
    replacement = b"\x82\x01\x10\\1\x42\x16" + b"-" * 22
    record, count = re.subn(rb"\x82\x01\x28(.{16}).{24}", replacement, record, 1, re.DOTALL)
    (job.directory / "record").write_bytes(record)
    with open(job.directory / "record") as stream:
        job.pool.run_etcdctl("store0", "put", key, stdin=stream)
    assert count == 1 and submit_job() == (job_id, "")


@pytest.mark.parametrize("route", ["job key", "S3 URL", "password", "proxy"])
def test_secret_reaches_no_message_or_record(job, route):
    secret, options = "Hidden" + route.replace(" ", ""), []
    address = job.proxy.endpoint_url.removeprefix("http://")
    if route == "job key":
        options = ["--detach", f"--job-key=http://{address}/{job.directory.name}?token={secret}"]
    elif route == "S3 URL":
        job.input_values = [job.input_names[0].replace("s3://", f"s3://KEY:a/{secret}@")]
    elif route == "password":
        job.input_values = [f"http://user:a/{secret}@{address}/reads.fa"]
    else:
        job.variables |= {"no_proxy": "", "NO_PROXY": "", "http_proxy": f"a:b/{secret}@{address}"}
    process = job.start_map(*options)
    job_id, error = process.communicate(timeout=120)
    assert (process.returncode == 0) == bool(options), error
    if options:
        assert job.start_map(*options).communicate(timeout=120)[0] == job_id
        job.assert_success(job.pool.start_command("wait", job_id.strip()))
    wait_until(lambda: job.output_name in job.pool.run_command("jobs", "--json").stdout)
    records = job.pool.run_etcdctl("store0", "get", "", "--prefix", errors="replace")
    assert secret not in error + records + job.pool.run_command("jobs", "--json").stdout


def test_bam_urls_that_differ_in_their_query_are_two_files(job):
    texts = {mate: f"@read/{mate}\nACG{base}\n+\nIIII\n" for mate, base in ("1A", "2C")}
    command = "samtools import -O bam -s -".split()
    files = {mate: subprocess.check_output(command, input=texts[mate].encode()) for mate in texts}
    job.proxy.handle_request = lambda request: Response(200, files[request.path[-1]])
    job.input_values = [f"{job.proxy.endpoint_url}/download?id={mate}" for mate in texts]
    job.scenario.command[:] = ["seqtk", "mergepe", "{1}", "{2}"]
    process = job.start_map()
    error = process.communicate(timeout=120)[1]
    assert process.returncode == 0, error
    assert job.read_output().split(b"\n")[1::4] == [b"ACGA", b"ACGC"]


def test_bam_object_with_two_tokens_is_one_file(job):
    text = b"@read/1\nACGA\n+\nIIII\n@read/2\nACGC\n+\nIIII\n"
    bam = subprocess.check_output("samtools import -O bam -s -".split(), input=text)
    job.write_content(job.input_names[0], bam)
    job.proxy.handle_request = lambda request: job.proxy.forward_request(
        replace(request, path=request.path.split("&token=")[0])
    )
    job.input_values = [f"{job.input_values[0]}&token={token}" for token in "ab"]
    job.scenario = replace(
        job.scenario, command=["seqtk", "mergepe", "{1}", "{2}"], expected_output=text
    )
    job.assert_success(job.start_map())


def test_successor_does_not_read_a_replaced_object(create_pool, tmp_path):
    pool = create_pool(4)
    scenario, is_released = create_copy_scenario(clone_count=1), threading.Event()
    with (
        run_s3_server(StorageNetwork(pool)) as server,
        create_storage_job(server, tmp_path, scenario) as job,
    ):

        def hold_request(request):
            is_released.wait()
            return job.proxy.forward_request(request)

        is_blocked = storage_faults.intercept_requests(job, "write", float("inf"), hold_request)
        try:
            job_id = job.start_map("--detach").communicate(timeout=120)[0].strip()
            assert is_blocked.wait(120)
            job.write_content(job.input_names[0], b">other\nACGT\n")
            pool.inject_fault(pool.read_json("inspect", job_id)["controller_host"], "kill")
        finally:
            is_released.set()
        job.assert_failure(pool.start_command("wait", job_id), "changed or been replaced")
