"""Outputs that stay in job files until they are written, and the loss of those files."""

import base64
import gzip
import os
import random
import subprocess
import sys

import pytest
from local_pool import wait_until
from map_jobs import MapJob, list_job_files

# Each read becomes a line of 40 kB, which compresses badly. The job has 12 tasks and 32 MB.
READS = [f">read{index}\n{'A' * 1000}\n" for index in range(780)]
SCRIPT = """
import base64, os, random, sys, time
reads = open(sys.argv[1])
for line in reads:
    if line[0] == ">":
        name = line[1:-1]
        data = base64.b64encode(random.Random(SEED).randbytes(30_000)).decode()
        print(name, 4, "*", 0, 0, "*", "*", 0, 0, "*", "*", "XD:Z:" + data, sep="\\t")
"""


def create_job(directory, seed="name"):
    command = [sys.executable, "-c", SCRIPT.replace("SEED", seed), "{}"]
    return MapJob(directory, command, (READS,), clone_count=2)


def start_job(pool, job, output, *options):
    arguments = job.format_arguments("--allow-split-dependence", *options)
    arguments[arguments.index("--output=output")] = f"--output={output}"
    return pool.start_command(*arguments, cwd=job.directory)


def assert_has_each_read_once(text, is_random=False):
    lines = text.splitlines()
    assert [line.split()[0] for line in lines] == [f"read{index}" for index in range(len(READS))]
    for line in lines:
        data = base64.b64decode(line.rpartition(":")[2], validate=True)
        is_equal = data == random.Random(line.split()[0]).randbytes(30_000)
        assert len(data) == 30_000 and is_equal != is_random


def read_bam_records(directory):
    return subprocess.check_output(["samtools", "view", directory / "out.bam"], text=True)


def hold_first_task(job):
    """Nothing can be written before the returned file exists."""
    gate = "        while name == 'read0' and not os.path.exists('gate'): time.sleep(0.05)\n"
    job.command[2] = job.command[2].replace("        data =", gate + "        data =")
    return job.directory / "gate"


def wait_for_output_files(pool):
    def find_files():
        paths = [path for path in list_job_files(pool) if path.stat().st_size > 1_000_000]
        return paths if len(paths) >= 7 else None

    return wait_until(find_files, timeout_seconds=180)


@pytest.mark.parametrize("data_path", ["direct", "submitter"])
@pytest.mark.parametrize("output", ["out.sam", "out.sam.gz"])
def test_output_of_several_parts_is_exact(shared_pool, tmp_path, data_path, output):
    process = start_job(shared_pool, create_job(tmp_path), output, f"--data-path={data_path}")
    _, stderr = process.communicate(timeout=180)
    assert process.returncode == 0, stderr
    content = (tmp_path / output).read_bytes()
    assert_has_each_read_once((gzip.decompress(content) if ".gz" in output else content).decode())


@pytest.mark.parametrize(
    ("output", "fault", "is_random"),
    [("output", "kill", False), ("output", "corrupt", True), ("-", "delete", True)],
)
def test_lost_outputs_are_computed_again(create_pool, tmp_path, output, fault, is_random):
    pool = create_pool(3)
    job = create_job(tmp_path, "None" if is_random else "name")
    gate_path = hold_first_task(job)
    process = start_job(pool, job, output)
    paths = wait_for_output_files(pool)
    if fault == "kill":
        pool.inject_fault(paths[0].relative_to(pool.directory).parts[0], "kill")
    for path in paths:
        if fault == "delete":
            path.unlink()
        elif fault == "corrupt":
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"corrupt", 500_000)
    gate_path.touch()
    stdout, stderr = process.communicate(timeout=180)
    assert process.returncode == 0, stderr
    assert_has_each_read_once(stdout or job.output_path.read_text(), is_random)
    assert any(row["run_count"] > 1 for row in job.read_report()["slices"][1:])
    assert not list(tmp_path.glob(".flockfork-*"))
    if fault != "kill":
        wait_until(lambda: not list_job_files(pool), timeout_seconds=180)


def test_sort_leaves_min_free_disk_mib_free(create_pool, tmp_path):
    """Each disk has room for the job's files, but only 16 MiB above the limit."""
    pool = create_pool(2, disk_mib=256, settings={"min_free_disk_mib": 240})
    job = create_job(tmp_path)
    job.clone_count = 1

    def assert_refusal(expected_text, input_text=""):
        process = start_job(pool, job, "out.bam", "--sort")
        error = process.communicate(input_text, timeout=180)[1]
        assert process.returncode == 1 and expected_text in error, error
        assert "min_free_disk_mib is 240" in error
        assert not list(tmp_path.glob("out.bam*")) and not list(tmp_path.glob(".flockfork-*"))

    assert_refusal("data_directory of a clone's host: no space")
    # The submitting host keeps a copy of a stream.
    job.input_names = ["-"]
    job.command[2] = job.command[2].replace("30_000", "1").replace("[1:-1]", "[1:].split()[0]")
    comments = (base64.b64encode(os.urandom(750)).decode() for _ in range(40_000))
    reads = "".join(f">read{index} {comment}\nA\n" for index, comment in enumerate(comments))
    assert_refusal("cannot keep the input in data_directory: no space", reads)


@pytest.mark.parametrize("clone_count", [1, 2])
def test_full_disk_fails_only_a_sort_without_another_host(create_pool, tmp_path, clone_count):
    pool = create_pool(clone_count + 1, disk_mib=256, settings={"min_free_disk_mib": 16})
    job = create_job(tmp_path)
    job.clone_count = clone_count
    gate = "print('waiting', file=sys.stderr, flush=True)\n"
    gate += "while not os.path.exists('gate'): time.sleep(0.05)\nfor line in reads"
    job.command[2] = job.command[2].replace("for line in reads", gate)
    processes = [start_job(pool, job, "output"), start_job(pool, job, "out.bam", "--sort")]

    def count_waiting_clones():
        logs = [
            pool.run_command("logs", row["fork_id"], clone_id, check=False).stdout
            for row in pool.read_json("forks")
            for clone_id in range(1, clone_count + 1)
        ]
        return sum("waiting" in log for log in logs)

    wait_until(lambda: count_waiting_clones() == 2 * clone_count, timeout_seconds=180)
    pool.inject_fault("host1", "fill-disk")
    (tmp_path / "gate").touch()
    errors = [process.communicate(timeout=180)[1] for process in processes]
    assert [process.returncode for process in processes] == [0, clone_count == 1], errors
    assert_has_each_read_once(job.output_path.read_text())
    if clone_count > 1:
        assert_has_each_read_once(read_bam_records(tmp_path))
        return
    assert "data_directory of a clone's host: no space" in errors[1]
    assert "min_free_disk_mib is 16" in errors[1]
    assert not list(tmp_path.glob("out.bam*")) and not list(tmp_path.glob(".flockfork-*"))


def test_two_clones_that_fill_the_disk_of_one_host_name_the_cause(create_pool, tmp_path):
    pool = create_pool(3, disk_mib=256, settings={"min_free_disk_mib": 16})
    job = create_job(tmp_path)
    gate = """import contextlib
host = HOSTS[os.readlink('/proc/self/ns/net')]
with contextlib.suppress(FileExistsError): os.mkfifo(f'{host}.started')
while not os.path.exists(f'{host}.gate'): time.sleep(0.05)
for line in reads"""
    read_link = ["--", "readlink", "-n", "/proc/self/ns/net"]
    hosts = {pool.run_command("local", "exec", h, *read_link).stdout: h for h in ("host1", "host2")}
    job.command[2] = job.command[2].replace("for line in reads", gate.replace("HOSTS", str(hosts)))
    process = start_job(pool, job, "out.bam", "--sort")

    def fill_disk_during_task():
        wait_until((tmp_path / "host1.started").is_fifo, timeout_seconds=180)
        pool.inject_fault("host1", "fill-disk")
        (tmp_path / "host1.gate").touch()

    def count_clones():
        return {row["host"]: row["clone_count"] for row in pool.read_json("hosts")}["host1"]

    wait_until((tmp_path / "host2.started").is_fifo, timeout_seconds=180)
    fill_disk_during_task()
    wait_until(lambda: count_clones() == 0, timeout_seconds=180)
    for name in ("host1.started", "host1.gate"):
        (tmp_path / name).unlink()
    pool.inject_fault("host1", "free-disk")
    pool.inject_fault("host2", "kill")
    fill_disk_during_task()
    _, stderr = process.communicate(timeout=180)
    assert process.returncode == 1 and "of a clone's host: no space" in stderr, stderr
    assert "succeeded" not in pool.run_command("forks").stdout


def test_lost_runs_are_computed_again_during_the_alignment(create_pool, tmp_path):
    pool = create_pool(3)
    job = create_job(tmp_path)
    gate_path = hold_first_task(job)
    process = start_job(pool, job, "out.bam", "--sort")
    lost_path = wait_for_output_files(pool)[0]
    run_start = lost_path.read_bytes()[:1_000_000]
    pool.inject_fault(lost_path.relative_to(pool.directory).parts[0], "kill")

    def has_new_run():
        paths = [path for path in list_job_files(pool) if path.parent != lost_path.parent]
        return any(path.read_bytes().startswith(run_start) for path in paths)

    wait_until(has_new_run, timeout_seconds=180)
    gate_path.touch()
    _, stderr = process.communicate(timeout=180)
    assert process.returncode == 0, stderr
    assert_has_each_read_once(read_bam_records(tmp_path))


def test_header_whose_first_line_has_an_unknown_tag_is_not_repeated(shared_pool, tmp_path):
    job = create_job(tmp_path)
    header = "@comment of more than 8 bytes\n@SQ\tSN:reference\tLN:1\n"
    job.command[2] = job.command[2].replace("for line in", f"print(end={header!r})\nfor line in")
    result = job.run_map(shared_pool, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "pass --header-lines" in result.stderr, result.stderr
    job.run_map(shared_pool, "--allow-split-dependence", "--header-lines=2")
    assert_has_each_read_once(job.output_path.read_text().removeprefix(header))
