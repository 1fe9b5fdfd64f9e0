"""Each step of a publication in S3 under each fault, with only the documented permissions."""

import contextlib
import subprocess
import threading
import time

import pytest
from local_pool import wait_until
from storage.fault_proxy import Response, run_fault_proxy
from storage.publication_jobs import (
    DOCUMENTED_ACTIONS,
    STEPS,
    PublicationJob,
    is_published,
    restrict_keys,
)
from storage.s3_server import run_s3_server
from storage.storage_network import StorageNetwork

# Each is a step, and whether its request takes effect before the fault. The others do so after the
# job has ended. A late creation would only add an empty upload, and a late read changes nothing.
FAULT_POINTS = [
    *((name, False) for name, step in STEPS.items() if step.phase not in ("begin", "head", "read")),
    *((name, True) for name in ("commit_output", "commit_index", "commit_report")),
]
# The steps that only the job of a CRAM file has, and those around the commit of its output.
CRAM_FAULT_POINTS = [
    *((name, False) for name in ("write_metrics", "commit_output", "commit_index")),
    *((name, False) for name in ("commit_flagstat", "commit_metrics")),
]
CASES = [(False, point) for point in FAULT_POINTS] + [(True, point) for point in CRAM_FAULT_POINTS]
FINAL_STATES = ("succeeded", "failed", "killed", "unknown")


class HeldJob(PublicationJob):
    """Stops at one request, and at its repetitions until `is_faulted`."""

    def hold_step(self, name, is_early):
        self.name = name
        self.request = None
        self.is_held, self.is_faulted, self.is_released, self.is_forwarded = (
            threading.Event() for _ in range(4)
        )

        def hold_repetition(request):
            is_repeated = self.request and request.path == self.request.path
            if is_repeated and not self.is_faulted.is_set():
                self.is_faulted.wait()
                return Response(503)
            return self.proxy.forward_request(request)

        def hold_request(request):
            response = self.proxy.forward_request(request) if is_early else None
            self.request = request
            self.is_held.set()
            self.is_released.wait()
            response = response or self.proxy.forward_request(request)
            self.is_forwarded.set()
            return response

        self.proxy.handle_request = hold_repetition
        self.intercept_step(self.steps[name], hold_request)

    def release_step(self):
        self.is_faulted.set()
        self.is_released.set()

    def assert_outcome(self, objects, state):
        """Asserts that `objects` agree with `state`, and survive the late request."""
        self.release_step()
        assert self.is_forwarded.wait(60)
        assert is_published(objects) == (state == "succeeded"), (self.name, state)
        assert self.read_objects() == objects and self.count_uploads() == 0, self.name


@pytest.fixture
def pool(create_pool):
    return create_pool(5, settings={"core_count": 2 * len(CASES)})


@pytest.fixture
def start_jobs(pool):
    """Starts a job for each fault point, and returns them once all are held."""
    with run_s3_server(StorageNetwork(pool)) as server, contextlib.ExitStack() as stack:

        def start_all(*options, host=None):
            jobs = []
            for is_cram, point in CASES:
                job = HeldJob(server, stack.enter_context(run_fault_proxy(server.network)), is_cram)
                job.variables |= restrict_keys(server, *DOCUMENTED_ACTIONS)
                job.hold_step(*point)
                stack.callback(job.release_step)
                job.process = job.start_map("--clone-hosts=host1,host2,host3", *options, host=host)
                jobs.append(job)
            for job in jobs:
                assert job.is_held.wait(90), job.name
                job.job_id = wait_until(job.find_record)["job_id"]
            return jobs

        yield start_all


def wait_for_state(job):
    def read_final_state():
        state = job.pool.read_json("inspect", job.job_id)["state"]
        return state if state in FINAL_STATES else None

    return wait_until(read_final_state, 120)


def wait_for_controllers(pool, host):
    """Returns once no controller of `host` can send a further request."""
    command = ("local", "exec", host, "--", "pgrep", f"--parent={pool.get_daemon_pid(host)}")
    wait_until(lambda: pool.run_command(*command, "--full", "run-job", check=False).returncode)


@pytest.mark.parametrize("command", ["kill", "remove"])
def test_detached_job_is_ended_at_each_step(start_jobs, pool, command):
    jobs = start_jobs("--detach")
    outcomes = []
    for job in jobs:
        job.is_faulted.set()
        pool.run_command(command, job.job_id)
        objects = job.read_objects()
        if command == "kill":
            outcomes.append((objects, job.find_record()["state"]))
        else:
            assert not job.find_record()
            outcomes.append((objects, "succeeded" if is_published(objects) else "killed"))
    for job, outcome in zip(jobs, outcomes):
        job.assert_outcome(*outcome)
    assert {state for _, state in outcomes} == {"succeeded", "killed"}


@pytest.mark.parametrize("fault, recovery", [("kill", "restart"), ("pause", "resume")])
def test_detached_job_loses_its_controller_at_each_step(start_jobs, pool, fault, recovery):
    jobs = start_jobs("--detach")
    for host in sorted({job.request.host for job in jobs}):
        host_jobs = [job for job in jobs if job.request.host == host]
        pool.inject_fault(host, fault)
        for job in host_jobs:
            job.is_faulted.set()
        assert {wait_for_state(job) for job in host_jobs} == {"succeeded"}
        objects = [job.read_objects() for job in host_jobs]
        for job in host_jobs:
            job.release_step()
        pool.inject_fault(host, recovery)
        wait_for_controllers(pool, host)
        for job, job_objects in zip(host_jobs, objects):
            job.assert_outcome(job_objects, "succeeded")


@pytest.mark.parametrize("command", ["kill", "remove"])
def test_attached_job_is_ended_at_each_step(start_jobs, pool, command):
    jobs = start_jobs()
    processes = [pool.start_command(command, job.job_id) for job in jobs]
    # The command cannot fence a commit, so it may wait for the held request.
    deadline = time.monotonic() + 5
    objects = {}
    for job, process in zip(jobs, processes):
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(max(0, deadline - time.monotonic()))
            objects[job] = job.read_objects()
    for job in jobs:
        job.release_step()
    for job, process in zip(jobs, processes):
        error = process.communicate(timeout=120)[1]
        objects.setdefault(job, job.read_objects())
        state = "succeeded" if job.process.wait(120) == 0 else "killed"
        if process.returncode != 0:  # It promises nothing if `map` has not ended within 20 s.
            assert "ends if it reaches the pool again" in error and time.monotonic() > deadline + 10
            objects[job] = job.read_objects()
            wait_until(lambda: job.find_record().get("state") != "unknown")
        assert job.find_record().get("state") == (state if command == "kill" else None), job.name
        job.assert_outcome(objects[job], state)


def test_attached_job_crashes_at_each_step(start_jobs):
    jobs = start_jobs()
    for job in jobs:
        job.process.kill()
        job.process.wait()
        job.is_faulted.set()
    for job in jobs:
        wait_until(lambda: job.count_uploads() == 0)  # The cleanup process ends each upload.
        objects = job.read_objects()
        state = "succeeded" if is_published(objects) else "failed"
        assert wait_for_state(job) in (state, "unknown"), job.name
        job.assert_outcome(objects, state)


def test_attached_job_is_paused_at_each_step(start_jobs, pool):
    jobs = start_jobs("--host=host4", host="host4")
    pool.inject_fault("host4", "pause")
    assert {wait_for_state(job) for job in jobs} == {"unknown"}
    for job in jobs:
        job.release_step()
    pool.inject_fault("host4", "resume")
    for job in jobs:
        state = "succeeded" if job.process.wait(120) == 0 else "failed"
        wait_until(lambda: job.find_record()["state"] == state)
        job.assert_outcome(job.read_objects(), state)


@pytest.mark.parametrize("is_cram", [False, True])
def test_successor_aborts_an_unrecorded_upload(pool, is_cram):
    with run_s3_server(StorageNetwork(pool)) as server, run_fault_proxy(server.network) as proxy:
        job = HeldJob(server, proxy, is_cram)
        job.hold_step("begin_index", is_early=True)
        job.job_id = job.start_map("--detach", "--clone-hosts=host1,host2").stdout.read().strip()
        try:
            assert job.is_held.wait(90)
            pool.inject_fault(job.request.host, "kill")
        finally:
            job.release_step()
        assert wait_for_state(job) == "succeeded"
        job.assert_outcome(job.read_objects(), "succeeded")


def test_kill_during_the_creation_of_an_upload_leaves_none(pool):
    with run_s3_server(StorageNetwork(pool)) as server, run_fault_proxy(server.network) as proxy:
        job = HeldJob(server, proxy)
        job.variables |= restrict_keys(server, *DOCUMENTED_ACTIONS)
        job.hold_step("begin_index", is_early=True)
        job.job_id = job.start_map("--detach", "--clone-hosts=host1").stdout.read().strip()
        try:
            assert job.is_held.wait(90)
            process = pool.start_command("kill", job.job_id)
            wait_until(lambda: pool.read_daemon_log("host1").count("starts its controller") == 2)
        finally:
            job.release_step()
        assert process.wait(120) == 0
        wait_until(lambda: job.count_uploads() == 0)
        job.assert_outcome(job.read_objects(), "killed")
