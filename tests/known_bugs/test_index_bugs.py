"""Expected failures for the known issues of two jobs with one output file."""

import os
import signal

import pytest
from jobs.job_site import open_job_site


class KnownBugError(Exception):
    pass


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="see docs/known-issues.md")
def test_paused_job_shows_no_index_beside_a_later_output(create_pool):
    with open_job_site(create_pool(4)) as site:
        sample, gate_path = site.create_gated_sample(".bam")
        other_sample = site.create_sample(".bam")
        path = other_sample.output_path = sample.output_path
        other_sample.is_sorted = False
        process = site.start_map("host0", sample, "--clone-hosts=host1")
        site.wait_until_running(sample)
        assert site.stop_at_call(process.pid, gate_path, 0, f"rename.* {path}.bai$")[1]
        site.run_map(other_sample)
        gate_path.touch()
        site.stop_at_call(process.pid, gate_path, 0, "fsync")  # It continues the process.
        has_index = path.with_suffix(".bam.bai").exists()
        process.kill()
        assert other_sample.has_correct_output()
    if has_index:
        raise KnownBugError(path)


@pytest.mark.xfail(raises=KnownBugError, strict=True, reason="see docs/known-issues.md")
def test_paused_job_spares_the_flag_counts_of_a_later_output(create_pool):
    with open_job_site(create_pool(4)) as site:
        sample, gate_path = site.create_gated_sample(".cram")
        other_sample = site.create_sample(".cram")
        path = other_sample.output_path = sample.output_path
        other_sample.input_path.write_text("@1\nACGT\n+\nIIII\n")
        process = site.start_map("host0", sample, "--clone-hosts=host1")
        site.wait_until_running(sample)
        pattern = f"rename.* {path}.flagstat$"
        caller_pid, call = site.stop_at_call(process.pid, gate_path, 0, pattern)
        assert call
        site.run_map(other_sample)
        for pid in (caller_pid, process.pid):
            os.kill(pid, signal.SIGCONT)
        assert process.wait(120) == 0
        has_correct_statistics = other_sample.has_correct_statistics()
    if not has_correct_statistics:
        raise KnownBugError(path)
