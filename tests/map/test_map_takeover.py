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
from test_map_output_path import (
    READS,
    assert_has_each_read_once,
    create_job,
    hold_first_task,
    start_job,
)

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


GATED_INDEX = 700
UNGATED_TASK_COUNT = 10  # Of 12.
# Reads 2n and 2n + 1 are duplicates. Tasks with a read from GATED_INDEX on wait for the gate.
MARKING_SCRIPT = """
import os, sys, time
print("@SQ", "SN:chr1", "LN:1000", sep="\\t")
for line in open(sys.argv[1]):
    if line[0] == ">":
        index = int(line[5:])
        while index >= GATED_INDEX and not os.path.exists("GATE_PATH"): time.sleep(0.05)
        print(line[1:-1], 0, "chr1", 390 - index // 2, 60, "4M", "*", 0, 0, "ACGT",
              "5555" if index % 2 else "IIII", sep="\\t")
"""


@pytest.mark.parametrize(("output", "fault"), [("out.bam", "pause"), ("out.cram", "kill")])
def test_loss_of_the_controller_host_repeats_no_task_of_another_host(
    create_pool, tmp_path, output, fault
):
    pool = create_pool(4)
    job = create_job(tmp_path)
    job.clone_count = 4
    options = ["--detach", "--sort"]
    if output == "out.cram":
        (tmp_path / "genome.fa").write_text(f">chr1\n{'ACGT' * 250}\n")
        subprocess.run(["samtools", "faidx", tmp_path / "genome.fa"], check=True)
        options += ["--mark-duplicates", "--reference=genome.fa"]

    def read_logged_keys(excluded_host=""):
        paths = [path for path in list_job_files(pool) if excluded_host not in path.parts]
        return {key for path in paths for key in RESULT_KEY_PATTERN.findall(path.read_bytes())}

    with tempfile.TemporaryDirectory(prefix="flockfork-gate-", dir="/run") as gate_directory:
        gate_path = Path(gate_directory, "gate")
        script = MARKING_SCRIPT.replace("GATE_PATH", str(gate_path))
        job.command[2] = script.replace("GATED_INDEX", str(GATED_INDEX))
        stdout, stderr = start_job(pool, job, output, *options).communicate(timeout=180)
        assert (job_id := stdout.strip()), stderr
        wait_until(lambda: len(read_logged_keys()) >= UNGATED_TASK_COUNT, timeout_seconds=180)
        lost_host = pool.read_json("inspect", job_id)["controller_host"]
        surviving_keys = read_logged_keys(lost_host)
        pool.inject_fault(lost_host, fault)
        wait_until(lambda: len(pool.read_json("forks")) > 1, timeout_seconds=180)
        gate_path.touch()
        pool.run_command("wait", job_id)
    report = job.read_report()
    replayed_tasks = [row for row in report["slices"] if row["clone_id"] == 0]
    assert len(replayed_tasks) == len(surviving_keys) > 0
    assert report["task_kinds"]["align"]["task_count"] == report["task_count"] - len(surviving_keys)
    text = subprocess.check_output(["samtools", "view", tmp_path / output, "chr1"], text=True)
    duplicate_flag = 1024 if "--mark-duplicates" in options else 0
    assert [line.split("\t")[:2] for line in text.splitlines()] == [
        [f"read{index + is_duplicate}", str(duplicate_flag * is_duplicate)]
        for index in reversed(range(0, len(READS), 2))
        for is_duplicate in (0, 1)
    ]
