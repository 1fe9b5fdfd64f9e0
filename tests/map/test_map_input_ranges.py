"""Inputs that are large enough for the clones to scan or decode them."""

import gzip
import random
import subprocess
import sys

import pytest
from local_pool import wait_until
from map_jobs import MapJob, list_job_files

RECORD_COUNT = 1500
BASE_COUNT = 6000
DIRECT = "--data-path=direct"
COMPRESSORS = {
    "text": "cat",
    "gzip": "gzip -1",
    "bgzf": "bgzip -l1",
    "zstd": "zstd -1",
    "bam": "samtools import -O bam,level=1 -0 -",
}


@pytest.fixture(scope="module")
def records():
    generator = random.Random(1)

    def draw_line(alphabet):
        return generator.randbytes(BASE_COUNT).translate(alphabet * 64).decode()

    return [
        f"@read{index}\n{draw_line(b'ACGT')}\n+\n{draw_line(b'@+FI')}\n"
        for index in range(RECORD_COUNT)
    ]


def create_job(directory, records, compressor):
    job = MapJob(directory, ["cat", "{}"], ([],))
    with open(directory / "reads1", "wb") as lane:
        text = "".join(records).encode()
        subprocess.run(COMPRESSORS[compressor].split(), input=text, stdout=lane, check=True)
    return job


def has_output(job, records):
    return job.output_path.read_text() == "".join(records)


def count_job_file_bytes(pool):
    sizes = subprocess.run(["stat", "-c%s", *list_job_files(pool)], capture_output=True).stdout
    return sum(map(int, sizes.split()))


def test_cuts_depend_neither_on_the_format_nor_on_the_data_path(shared_pool, tmp_path, records):
    cases = [(compressor, DIRECT) for compressor in COMPRESSORS]
    cuts = set()
    for compressor, option in [*cases, ("gzip", "--data-path=submitter")]:
        job = create_job(tmp_path, records, compressor)
        job.run_map(shared_pool, option)
        assert has_output(job, records), (compressor, option)
        cuts.add(tuple(job.read_task_record_counts()))
    assert len(cuts) == 1


@pytest.mark.parametrize("compressor", ["gzip", "zstd"])
def test_error_of_a_clones_scan_names_the_record(shared_pool, tmp_path, records, compressor):
    job = create_job(tmp_path, [*records[:1400], "@a\nAC\n+\nIII\n", *records[1400:]], compressor)
    error = job.run_map(shared_pool, DIRECT, check=False).stderr
    assert "flockfork: reads1: record 1401: 2 bases but 3 quality values\n" in error
    job.assert_no_output_remains()


@pytest.mark.parametrize("option", ["--data-path=auto", DIRECT])
@pytest.mark.parametrize("is_replaced", [False, True], ids=["overwritten", "replaced"])
def test_changed_input_never_changes_the_output(
    shared_pool, tmp_path, records, option, is_replaced
):
    job = create_job(tmp_path, records, "text")
    process = job.start_gated_map(shared_pool, option, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    if is_replaced:
        (tmp_path / "reads1").unlink()
    (tmp_path / "reads1").write_text("".join(records).replace("A", "C"))
    job.open_gate()
    error = process.communicate(timeout=300)[1]
    if is_replaced and option != DIRECT:
        assert process.returncode == 0 and has_output(job, records), error
    else:
        assert process.returncode == 1 and ("has changed" in error or "was modified" in error)
        job.assert_no_output_remains()


def test_copy_of_a_stream_is_removed_while_the_job_runs(create_pool, tmp_path, records):
    pool = create_pool(2)
    job = MapJob(tmp_path, ["sed", "-n", "1~4p", "{}"], ([],), clone_count=1)
    job.input_names = ["-"]
    process = pool.start_command(*job.format_arguments(), cwd=tmp_path, stdin=subprocess.PIPE)
    member = gzip.compress("".join(records).encode(), compresslevel=0)
    process.stdin.buffer.write(member * 3)
    process.stdin.flush()
    wait_until(lambda: count_job_file_bytes(pool) < 2 * len(member))
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 0, error
    assert len(job.read_output_lines()) == 3 * RECORD_COUNT


def test_copy_of_an_archive_is_removed_while_the_job_runs(create_pool, tmp_path, records):
    pool = create_pool(2)
    job = create_job(tmp_path, [*records * 6, "@last\nA\n+\nI\n"], "zstd")
    script = """
import os, sys, time
names = open(sys.argv[1]).readlines()[::4]
while "@last\\n" in names and not os.path.exists("gate"):
    print("waiting", file=sys.stderr, flush=True)
    time.sleep(0.1)
print(end="".join(names))
"""
    job.command, job.clone_count = [sys.executable, "-c", script, "{}"], 1
    process = pool.start_command(*job.format_arguments("--allow-split-dependence"), cwd=tmp_path)
    (fork,) = wait_until(lambda: pool.read_json("forks"), timeout_seconds=180)
    wait_until(
        lambda: "waiting" in pool.run_command("logs", fork["fork_id"], check=False).stdout,
        timeout_seconds=300,
    )
    # The whole copy exceeds two spool files of 8 MiB.
    wait_until(lambda: count_job_file_bytes(pool) < 16 << 20)
    (tmp_path / "gate").touch()
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 0, error
    assert len(job.read_output_lines()) == 6 * RECORD_COUNT + 1


def test_stream_continues_while_the_submitters_daemon_is_down(create_pool, tmp_path, records):
    pool = create_pool(2)
    job = MapJob(tmp_path, ["cat", "{}"], ([],), clone_count=1)
    job.input_names = ["-"]
    process = job.start_gated_map(pool, "--allow-split-dependence", stdin=subprocess.PIPE)
    wait_until(lambda: pool.read_json("forks"))
    pool.inject_fault("host0", "kill-daemon")
    # The pipe holds this, and the command needs a job file for its first range.
    process.stdin.write("".join(records[:80]))
    process.stdin.flush()
    pool.inject_fault("host0", "restart")
    job.open_gate()
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 0 and has_output(job, records[:80]), error


def test_job_survives_the_loss_of_the_host_that_decodes(create_pool, tmp_path, records):
    pool = create_pool(3)
    job = create_job(tmp_path, records, "zstd")
    job.clone_count = 2
    process = job.start_gated_map(pool, DIRECT, "--allow-split-dependence")
    job.wait_for_clones_at_gate(process)
    spool_path = max(list_job_files(pool), key=lambda path: path.stat().st_size)
    hosts = [row["host"] for row in pool.read_json("hosts")]
    (host,) = (host for host in hosts if spool_path.is_relative_to(pool.get_data_directory(host)))
    assert host != "host0"
    pool.inject_fault(host, "kill")
    job.open_gate()
    error = process.communicate(timeout=300)[1]
    assert process.returncode == 0 and has_output(job, records), error
