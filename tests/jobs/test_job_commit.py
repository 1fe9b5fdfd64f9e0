"""A detached job whose controller is lost at a chosen request to S3."""

import json
import threading

import pytest
from jobs.job_site import HOST_SETTINGS, list_temporary_files, open_job_site
from storage.fault_proxy import run_fault_proxy
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork


class InterruptedJob:
    """Its output is in S3, and so is its report unless the test changes `sample.report_path`."""

    def __init__(self, site, server, proxy):
        self.site, self.server, self._proxy = site, server, proxy
        self.bucket_url = server.create_bucket()
        self.sample = site.create_sample()
        self.sample.output_path = f"{self.bucket_url}/output.sam"
        self.sample.report_path = f"{self.bucket_url}/report.json"
        self.is_released = threading.Event()
        self._is_delivered = threading.Event()

    def lose_controller(self, phase, key, is_request_delayed):
        """Kills the controller's host during its first request of `phase` for `key`. S3 gets that
        request at once, or with `is_request_delayed` in deliver_request."""
        is_blocked = threading.Event()

        def handle_request(request):
            if is_blocked.is_set() or request.get_phase() != phase or key not in request.path:
                return self._proxy.forward_request(request)
            if request.host == "host0":  # The submitter's probe.
                return self._proxy.forward_request(request)
            response = None if is_request_delayed else self._proxy.forward_request(request)
            is_blocked.set()
            self.is_released.wait()
            response = response or self._proxy.forward_request(request)
            self._is_delivered.set()
            return response

        self._proxy.handle_request = handle_request
        pool = self.site.pool
        environment = pool.environment | format_s3_variables(self._proxy.endpoint_url)
        self.job_id = self.site.submit_job(self.sample, "--clone-hosts=host3", env=environment)
        assert is_blocked.wait(120)
        pool.inject_fault("host3", "kill")

    def wait_for_successor(self):
        self.site.pool.inject_fault("host3", "restart")
        return self.site.run_command("wait", self.job_id, check=False)

    def deliver_request(self):
        self.is_released.set()
        assert self._is_delivered.wait(120)

    def count_uploads(self):
        urls = (f"{self.bucket_url}/{key}" for key in ("output.sam", "report.json"))
        return sum(map(self.server.count_uploads, urls))


@pytest.fixture(scope="module")
def services(create_module_pool):
    pool = create_module_pool(4, settings=HOST_SETTINGS)
    network = StorageNetwork(pool)
    with open_job_site(pool) as site, run_s3_server(network) as server:
        with run_fault_proxy(network) as proxy:
            yield site, server, proxy


@pytest.fixture
def job(services):
    interrupted_job = InterruptedJob(*services)
    yield interrupted_job
    interrupted_job.is_released.set()


@pytest.mark.parametrize("key", ["output.sam", "report.json"])
def test_successor_aborts_an_unrecorded_upload(job, key):
    job.lose_controller("begin", key, is_request_delayed=False)
    assert job.count_uploads() > 0
    assert job.wait_for_successor().returncode == 0
    assert job.count_uploads() == 0


def test_successor_publishes_the_report_of_a_published_output(job):
    local_sample = job.site.create_sample()
    job.sample.report_path = local_sample.report_path
    job.lose_controller("commit", "output.sam", is_request_delayed=False)
    assert not local_sample.report_path.exists()
    assert job.wait_for_successor().returncode == 0
    assert "an earlier controller" in job.site.run_command("logs", job.job_id).stdout
    assert json.loads(local_sample.report_path.read_text())["read_count"] == 100
    assert not list_temporary_files(local_sample)


def test_killed_job_publishes_only_the_report_of_its_kill(job):
    job.lose_controller("commit", "output.sam", is_request_delayed=True)
    assert not job.server.list_keys(job.bucket_url)
    job.site.run_command("kill", job.job_id)
    job.deliver_request()
    assert job.wait_for_successor().returncode == 1
    assert job.server.list_keys(job.bucket_url) == {"report.json"} and job.count_uploads() == 0
    assert json.loads(job.server.read_object(job.sample.report_path))["state"] == "killed"


@pytest.mark.parametrize("state", ["succeeded", "failed"])
def test_earlier_controller_cannot_replace_a_report(job, state):
    if state == "failed":
        job.sample.input_path = job.site.create_sample(command="fail").input_path
    job.lose_controller("commit", "report.json", is_request_delayed=True)
    job.wait_for_successor()
    assert json.loads(job.server.read_object(job.sample.report_path))["state"] == state
    job.server.write_object(job.sample.report_path, b"of a later job")
    job.deliver_request()
    assert job.server.read_object(job.sample.report_path) == b"of a later job"
    assert job.count_uploads() == 0
