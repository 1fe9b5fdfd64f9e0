"""Two jobs that commit the same output file."""

import gzip
import itertools
import os
import signal
import subprocess
from pathlib import Path

import pytest
from jobs.job_site import list_temporary_files, open_job_site
from local_pool import wait_until


@pytest.fixture(scope="module")
def site(create_module_pool):
    with open_job_site(create_module_pool(4)) as job_site:
        yield job_site


def decode_index(sample, content):
    return gzip.decompress(content) if sample.is_cram else content


@pytest.mark.parametrize("suffix", [".bam", ".cram"])
@pytest.mark.parametrize(
    "is_sorted, is_other_sorted", [(True, True), (True, False), (False, True)]
)
def test_index_belongs_to_the_later_commit(site, is_sorted, is_other_sorted, suffix):
    """The other job runs while the first is stopped before one of its renames."""
    for call_index in itertools.count():
        sample, gate_path = site.create_gated_sample(suffix)
        other_sample = site.create_sample(suffix)
        with other_sample.input_path.open("a") as file:  # So that the statistics differ.
            file.write("@1\nACGT\n+\nIIII\n")
        path = other_sample.output_path = sample.output_path
        sample.is_sorted, other_sample.is_sorted = is_sorted, is_other_sorted
        process = site.start_map("host0", sample, "--clone-hosts=host1")
        site.wait_until_running(sample)
        caller_pid, call = site.stop_at_call(process.pid, gate_path, call_index, f"rename.* {path}")
        if not call:
            break
        site.run_map(other_sample)
        other_inode = path.stat().st_ino
        for pid in (caller_pid, process.pid):
            os.kill(pid, signal.SIGCONT)
        assert process.wait(120) == 0, process.stderr.read()
        winner = other_sample if path.stat().st_ino == other_inode else sample
        index_path = sample.get_index_path()
        assert index_path.exists() == winner.is_sorted and not list_temporary_files(sample), call
        if winner.is_sorted:
            expected_index = subprocess.check_output(["samtools", "index", "-o-", path])
            indexes = (index_path.read_bytes(), expected_index)
            assert len({decode_index(sample, index) for index in indexes}) == 1, call
        # See tests/known_bugs/test_index_bugs.py for a pause just before the rename of such a file.
        if Path(call.split()[-1]) not in sample.get_statistics_paths().values():
            assert winner.has_correct_statistics(), call
    assert process.wait(120) == 0 and call_index > is_sorted


@pytest.mark.parametrize("suffix", [".bam", ".cram"])
@pytest.mark.parametrize("is_sorted", [True, False])
def test_job_that_is_lost_after_a_rename_leaves_no_foreign_index(site, is_sorted, suffix):
    """The other job commits just before the rename of the index or, without one, of the output."""
    sample, gate_path = site.create_gated_sample(suffix)
    other_sample = site.create_sample(suffix)
    path = other_sample.output_path = sample.output_path
    sample.is_sorted, other_sample.is_sorted = is_sorted, not is_sorted
    process = site.start_map("host0", sample, "--clone-hosts=host1")
    job_id = site.wait_until_running(sample)["job_id"]
    pattern = f"rename.* {sample.get_index_path() if is_sorted else path}$"
    assert site.stop_at_call(process.pid, gate_path, 0, pattern)[1]
    site.run_map(other_sample)
    gate_path.touch()
    assert site.stop_at_call(process.pid, gate_path, 0, "fsync")[1]  # It continues the process.
    process.kill()
    site.run_command("wait", job_id, check=False)
    wait_until(lambda: not list_temporary_files(sample))
    assert (other_sample if is_sorted else sample).has_correct_output()
    assert not sample.get_index_path().exists()
