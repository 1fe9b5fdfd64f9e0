"""Faults at each step of the publication of an output, its index, a merged file and a report.

A CRAM file also has flag counts and duplicate metrics.
"""

import contextlib
import itertools
import json
import os
import select
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from jobs.job_site import list_temporary_files, open_job_site
from local_pool import wait_until

FAULTY_HOST = "host3"
BATCH_SIZE = 6
MODES = ("detached", "attached", "wrapper")
FAULTS = ("kill", "remove", "crash", "pause")
EARLIER_CONTENT = b"earlier\n"


def read_working_directory(pid):
    with contextlib.suppress(OSError):  # The process can have ended.
        return Path(f"/proc/{pid}/cwd").readlink()


class StoppedJob:
    """A job whose controller, on FAULTY_HOST, is stopped before one of its calls."""

    def __init__(self, site, mode, suffix):
        self.site, self.mode = site, mode
        self.sample, self._gate_path = site.create_gated_sample(suffix)
        self.directory = self.sample.output_path.parent
        self.merged_path = self.directory / "positions"
        self.data_paths = [self.sample.output_path, self.merged_path]
        self.data_paths += self.sample.get_statistics_paths().values()
        other_index_suffix = ".crai" if self.sample.is_cram else ".bam.csi"
        other_index_path = self.sample.output_path.with_suffix(other_index_suffix)
        self.data_paths += [self.sample.get_index_path(), other_index_path]
        for path in (*self.data_paths, self.sample.report_path):
            path.write_bytes(EARLIER_CONTENT)
        self.process = None
        self.pidfds = []

    def _start_controller(self):
        pool = self.site.pool
        command = [self.site.flockfork_path, "map", "--clones=1", *self.sample.format_options()]
        if self.mode == "detached":
            command += ["--detach", "--parent=classifier", "--clone-hosts=host2,host3"]
            pool.run_command("local", "exec", "host0", "--", *command, cwd=self.directory)
            self.job_id = self.site.wait_until_running(self.sample)["job_id"]
            search = ["pgrep", f"--parent={pool.get_daemon_pid(FAULTY_HOST)}", "--full", "run-job"]
            pids = subprocess.check_output(search, text=True).split()
            return {read_working_directory(pid): int(pid) for pid in pids}[self.directory]
        command += [f"--host={FAULTY_HOST}", "--clone-hosts=host2"]
        if self.mode == "attached":
            command += ["--parent=classifier", "--file-prefix=./"]
        else:
            command += ["--", "sh", "-c", '"$@" && test -s positions', "sh"]
            command += self.site.format_classifier_command("positions")
        prefix = ("local", "exec", FAULTY_HOST, "--")
        self.process = pool.start_command(*prefix, *command, cwd=self.directory)
        self.job_id = self.site.wait_until_running(self.sample)["job_id"]
        return self.process.pid

    def stop_at_call(self, call_index):
        """Leaves `call` empty if the job makes fewer calls."""
        pid = self._start_controller()
        pattern = f"fsync|.* {self.directory}/"
        caller_pid, self.call = self.site.stop_at_call(pid, self._gate_path, call_index, pattern)
        if self.call:
            self.pidfds = [os.pidfd_open(number) for number in {pid, caller_pid}]

    def send_signal(self, signal_number):
        for pidfd in self.pidfds:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(pidfd, signal_number)

    def wait_for_exit(self):
        while self.pidfds:
            assert select.select(self.pidfds[-1:], [], [], 120)[0], self.call
            os.close(self.pidfds.pop())
        try:  # No second listing on success: a successor can stage its own files by then.
            wait_until(lambda: not list_temporary_files(self.sample))
        except TimeoutError:
            pytest.fail(f"{self.call}: {list_temporary_files(self.sample)} remain")

    def get_state(self):
        rows = self.site.list_jobs(self.sample)
        return rows[0]["state"] if rows else "removed"

    def is_final_or_waiting(self):
        logs = self.site.run_command("logs", self.job_id).stdout
        return self.get_state() != "running" or "waits for its daemon" in logs

    def read_files(self):
        paths = self.directory.glob("[!.]*")
        return {path.name: (path.stat().st_ino, path.read_bytes()) for path in paths}

    def assert_files_match_state(self, state):
        report = self.sample.report_path.read_bytes()
        is_published = self.sample.output_path.read_bytes() != EARLIER_CONTENT
        if state == "removed":
            state = "succeeded" if is_published else "killed"
        assert is_published == (state == "succeeded") and state != "unknown", self.call
        assert (state, report) == ("failed", EARLIER_CONTENT) or (
            json.loads(report)["state"] == state
        ), self.call
        stale_contents = [path.read_bytes() for path in self.directory.glob("*.stale*")]
        keeps_earlier_file = is_published and self.mode == "detached"
        assert stale_contents == [EARLIER_CONTENT] * keeps_earlier_file, self.call
        if is_published:
            assert self.sample.has_correct_output() and not self.data_paths[-1].exists(), self.call
            assert self.sample.has_correct_statistics(), self.call
            assert list(map(int, self.merged_path.read_text().split())) == self.sample.positions
        else:
            assert {path.read_bytes() for path in self.data_paths} == {EARLIER_CONTENT}, self.call


@pytest.fixture
def site(create_pool):
    pool = create_pool(4, settings={"max_clone_count": 64, "max_fork_count": 64})
    with open_job_site(pool) as site:
        command = site.format_classifier_command("positions")
        site.run_command("serve", "classifier", "--detach", "--", *command)
        yield site


def stop_jobs_at_all_calls(site, mode, suffix):
    jobs = []
    with ThreadPoolExecutor(BATCH_SIZE) as executor:
        while all(job.call for job in jobs):
            batch = [StoppedJob(site, mode, suffix) for _ in range(BATCH_SIZE)]
            list(executor.map(StoppedJob.stop_at_call, batch, itertools.count(len(jobs))))
            jobs += batch
    for job in jobs:
        if not job.call:
            site.run_command("wait", job.job_id)
            job.assert_files_match_state("succeeded")
    return [job for job in jobs if job.call]


@pytest.mark.parametrize(
    "mode, fault, suffix",
    [
        *itertools.product(MODES, FAULTS, [".bam"]),
        ("detached", "crash", ".cram"),
        ("attached", "kill", ".cram"),
    ],
)
def test_state_and_files_agree_after_a_fault_at_any_call(site, mode, fault, suffix):
    if mode == "detached":
        site.run_command("drain", "host2", "--no-wait")  # It is for the successors.
    jobs = stop_jobs_at_all_calls(site, mode, suffix)
    site.run_command("drain", "host2", "--cancel")
    if fault in ("remove", "pause"):
        site.pool.inject_fault(FAULTY_HOST, "isolate")  # So the controllers hear of nothing.

    def apply_fault(job):
        if fault == "crash":
            job.send_signal(signal.SIGKILL)
            job.wait_for_exit()
        if fault in ("kill", "remove"):
            site.run_command(fault, job.job_id)
        elif mode == "detached" or fault == "crash":
            site.run_command("wait", job.job_id, check=False)
        else:
            wait_until(job.is_final_or_waiting, 120)
        if (state := job.get_state()) != "running":
            job.assert_files_match_state(state)
        return state, job.read_files()

    with ThreadPoolExecutor(len(jobs)) as executor:
        outcomes = list(executor.map(apply_fault, jobs))
    for job in jobs:
        job.send_signal(signal.SIGCONT)
    site.pool.inject_fault(FAULTY_HOST, "heal")
    published_count = 0
    for job, (state, files) in zip(jobs, outcomes):
        job.wait_for_exit()
        site.run_command("wait", job.job_id, check=False)
        job.assert_files_match_state(job.get_state())
        if state == "failed":  # Its `map` reports the failure when it continues.
            name = job.sample.report_path.name
            files[name] = job.read_files()[name]
        assert state == "running" or (job.get_state(), job.read_files()) == (state, files), job.call
        is_published = job.sample.has_correct_output()
        published_count += is_published
        if job.process is not None and fault != "crash":
            assert job.process.wait() == (0 if is_published else 1), job.process.stderr.read()
    if mode == "detached" and fault in ("crash", "pause"):
        assert published_count == len(jobs)
    else:
        assert 0 < published_count < len(jobs)


def test_removal_of_the_staging_directory_is_durable(site):
    script = """
        truncate -s 32M disk; mkfs.ext4 -q disk; mkdir mount; mount -o loop,commit=600 disk mount
        "$@" --output=mount/output.sam
        cp disk disk_at_power_cut; mount -o loop disk_at_power_cut mount; ls -A mount"""
    sample = site.create_sample()
    command = [site.flockfork_path, "map", "--clones=1", "--parent=aligner"]
    command += ["--allow-split-dependence", f"--input={sample.input_path}"]
    prefix = ["local", "exec", "host0", "--", "unshare", "--mount", "sh", "-ec", script, "sh"]
    assert site.run_command(*prefix, *command).stdout.split() == ["lost+found", "output.sam"]
