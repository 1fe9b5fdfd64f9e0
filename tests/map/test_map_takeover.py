"""A successor controller continues a detached job from the hosts' result logs."""

import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_pool import wait_until
from map_jobs import list_job_files
from test_map_output_path import assert_has_each_read_once, create_job, hold_first_task, start_job

# The marker, the entry's header, and the tag and size of its first field precede the key.
RESULT_KEY_PATTERN = re.compile(b"\xffFFRLOG1.{18}(.{32})", re.DOTALL)


@pytest.mark.parametrize("options", [[], ["--sort"]])
def test_successor_runs_no_finished_task_again(create_pool, tmp_path, options):
    pool = create_pool(4)
    job = create_job(tmp_path, seed="None")
    hold_first_task(job)

    def count_logged_tasks():
        content = b"".join(path.read_bytes() for path in list_job_files(pool))
        return len(set(RESULT_KEY_PATTERN.findall(content)))

    # The stored image of a detached job would not show a new file of the job's directory.
    with tempfile.TemporaryDirectory(prefix="flockfork-gate-", dir="/run") as gate_directory:
        job.command[2] = job.command[2].replace("'gate'", f"'{gate_directory}/gate'")
        process = start_job(pool, job, "out.bam", "--detach", *options)
        stdout, stderr = process.communicate(timeout=180)
        assert (job_id := stdout.strip()), stderr
        wait_until(lambda: count_logged_tasks() >= 11, timeout_seconds=180)
        host = pool.read_json("inspect", job_id)["controller_host"]
        search_command = ["pgrep", f"--parent={pool.get_daemon_pid(host)}", "--full", "run-job"]
        os.kill(int(subprocess.check_output(search_command)), signal.SIGKILL)
        wait_until(lambda: len(pool.read_json("forks")) > 1, timeout_seconds=180)
        Path(gate_directory, "gate").touch()
        pool.run_command("wait", job_id)
    clone_ids = [row["clone_id"] for row in job.read_report()["slices"]]
    assert clone_ids[0] > 0 and clone_ids[1:] == [0] * 11
    text = subprocess.check_output(["samtools", "view", tmp_path / "out.bam"], text=True)
    assert_has_each_read_once(text, is_random=True)
