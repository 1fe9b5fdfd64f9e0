"""Jobs whose keys expire, and whose hosts cannot use S3 for a while."""

import contextlib
import json
import os
import subprocess
import threading
import time

import pytest
from storage.fault_proxy import create_s3_error
from storage.s3_server import run_s3_server
from storage.storage_faults import intercept_requests
from storage.storage_jobs import create_copy_scenario, create_storage_job
from storage.storage_network import SERVER_NODE, StorageNetwork

EXPIRED = {"Expiration": "2000-01-01T00:00:00Z"}  # `map` renews such keys once a second.


@pytest.fixture(scope="module")
def server(shared_pool):
    with run_s3_server(StorageNetwork(shared_pool)) as s3_server:
        yield s3_server


@pytest.fixture
def job(server, tmp_path):
    with create_storage_job(server, tmp_path, create_copy_scenario()) as storage_job:
        yield storage_job


def use_credential_process(job, command):
    (job.directory / "config").write_text(f"[default]\ncredential_process = {command}\n")
    job.variables |= {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    job.variables |= {"AWS_CONFIG_FILE": f"{job.directory}/config"}


def is_from_worker(job, request):
    return request.host != job.proxy.requests[0].host


def test_task_with_expired_keys_runs_again_with_new_ones(job, tmp_path):
    old_keys, new_keys = (job.server.create_temporary_credentials() for _ in range(2))
    (tmp_path / "keys").write_text(json.dumps(old_keys | EXPIRED))
    (tmp_path / "new_keys").write_text(json.dumps(new_keys))
    use_credential_process(job, f"cat '{tmp_path}/keys'")
    rotation_lock = threading.Lock()

    def expire_old_keys(request):
        has_old_keys = request.headers["x-amz-security-token"] == old_keys["SessionToken"]
        if not has_old_keys or not is_from_worker(job, request):
            return job.proxy.forward_request(request)
        if rotation_lock.acquire(blocking=False):
            os.rename(tmp_path / "new_keys", tmp_path / "keys")
        time.sleep(1)  # The minimum interval between two renewals.
        return create_s3_error(400, "ExpiredToken")

    job.proxy.handle_request = expire_old_keys
    job.assert_success(job.start_map())
    assert rotation_lock.locked()


def test_job_continues_with_its_keys_if_a_renewal_hangs(job, tmp_path):
    (tmp_path / "keys").write_text(json.dumps(job.server.create_temporary_credentials() | EXPIRED))
    (tmp_path / "print_keys").write_text(
        f"cd '{tmp_path}'; if mkdir first_run; then cat keys; sleep 1; exit; fi\n"
        "touch renewal; while [ -e keys ]; do sleep 0.1; done\n"
    )
    use_credential_process(job, f"sh '{tmp_path}/print_keys'")
    try:
        process = job.start_map()
        process.wait(100)
        job.assert_success(process)
        assert (tmp_path / "renewal").exists()
    finally:
        (tmp_path / "keys").unlink()


def test_skewed_clock_of_one_host_costs_only_its_tasks(job):
    skewed_hosts = []

    def refuse_first_host(request):
        if is_from_worker(job, request):
            skewed_hosts.append(request.host)
        if request.host in skewed_hosts[:1]:
            return create_s3_error(403, "RequestTimeTooSkewed")
        return job.proxy.forward_request(request)

    job.proxy.handle_request = refuse_first_host
    job.assert_success(job.start_map())
    assert skewed_hosts


def test_skewed_clock_of_the_submitter_is_named(job):
    job.proxy.handle_request = lambda _: create_s3_error(403, "RequestTimeTooSkewed")
    job.assert_failure(job.start_map(), "synchronize the clock")


def test_job_outlasts_an_unreachable_network(create_pool, tmp_path):
    network = StorageNetwork(pool := create_pool(3))
    with (
        run_s3_server(network) as own_server,
        create_storage_job(own_server, tmp_path, create_copy_scenario(clone_count=2)) as job,
    ):
        port = job.proxy.endpoint_url.rpartition(":")[2]

        def reject_connections(request):
            rule = f"tcp dport {port} tcp flags syn reject with icmp type net-unreachable"
            pool.add_input_rules(SERVER_NODE, rule)
            is_rejecting.set()
            return job.proxy.forward_request(request)

        is_rejecting = threading.Event()
        intercept_requests(job, "write", 1, reject_connections)
        process = job.start_map()
        assert is_rejecting.wait(90)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(6)  # The outage. An unknown server gets 2 s.
        pool.delete_input_rules(SERVER_NODE)
        job.assert_success(process)


def test_detached_job_starts_again_if_its_controller_cannot_write_a_part(server, tmp_path):
    """This error has the status code of an outage, without its two minutes of repetitions."""
    upload_ids = []

    def refuse_first_upload(request):
        if request.get_phase() == "write":
            upload_ids.append(request.path.partition("uploadId=")[2])
            if upload_ids[-1] == upload_ids[0]:
                return create_s3_error(403, "RequestTimeTooSkewed")
        return job.proxy.forward_request(request)

    with create_storage_job(server, tmp_path, create_copy_scenario(24_000), "http", "s3") as job:
        job.proxy.handle_request = refuse_first_upload
        job_id = job.start_map("--detach").communicate(timeout=120)[0].strip()
        job.assert_success(job.pool.start_command("wait", job_id))
