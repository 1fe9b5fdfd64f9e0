"""`bwa mem` gives the records of one plain run, although it breaks ties by a read's number."""

import shutil
import subprocess

import pytest
from map_jobs import MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
WARNING = "each task numbers its reads from 0"


@pytest.mark.parametrize(
    "input_count, options", [(1, ["-K30000"]), (2, ["-K30000"]), (2, ["-K10050", "-1", "-Y", "-a"])]
)
def test_output_equals_a_plain_run(shared_pool, tmp_path, index_directory, input_count, options):
    command = get_aligner_command("bwa", index_directory, is_paired=input_count == 2)
    job = MapJob(tmp_path, command + options, MATES[:input_count])
    assert WARNING not in job.run_map(shared_pool).stderr
    assert len(job.read_task_record_counts()) > 3
    assert job.read_output_lines() == job.run_standalone()
    with pytest.raises(AssertionError):  # Otherwise the reads have no ties.
        job.assert_tasks_equal_standalone_runs()


def test_each_read_group_equals_a_plain_run(shared_pool, tmp_path, index_directory):
    job = MapJob(tmp_path, [*get_aligner_command("bwa", index_directory), "-K30000"], MATES[:1])
    expected_rows = [line.split("\t")[:5] for line in job.run_standalone() if line[0] != "@"]
    shutil.copy(tmp_path / job.input_names[0], tmp_path / "lane2")
    job.input_names[0] += ",lane2"
    job.run_map(shared_pool, "--read-group=@RG\\tID:a", "--read-group=@RG\\tID:b")
    rows = [line.split("\t")[:5] for line in job.read_output_lines() if line[0] != "@"]
    assert rows == 2 * expected_rows


def test_build_without_the_counter_needs_permission(shared_pool, tmp_path):
    source = """#include <stdio.h>
        int main(int count, char** arguments) {
          FILE* file = fopen(arguments[count - 1], "r");
          for (int byte; (byte = getc(file)) != EOF;) putchar(byte);
        }"""
    subprocess.run(["cc", "-xc", "-", "-o", tmp_path / "bwa"], input=source.encode(), check=True)
    job = MapJob(tmp_path, ["./bwa", "mem", "-K30000", "genome.fa", "{}"], MATES[:1])
    refusal = job.run_map(shared_pool, "--assume-independent", check=False)
    assert refusal.returncode == 1 and "--allow-split-dependence accepts that" in refusal.stderr
    assert not job.output_path.exists()
    result = job.run_map(shared_pool, "--allow-split-dependence")
    assert WARNING in result.stderr and "counter of reads was not found" in result.stderr
    assert job.output_path.read_text() == "".join(MATES[0])
    assert set(job.read_task_record_counts()[:-1]) == {300}


@pytest.mark.parametrize("options", [[], ["--allow-split-dependence"]])
def test_failure_of_bwa_is_not_blamed_on_numbering(shared_pool, tmp_path, index_directory, options):
    mates = tuple([record.replace("\n", ":umi\n", 1) for record in records] for records in MATES)
    command = get_aligner_command("bwa", index_directory, is_paired=True)
    result = MapJob(tmp_path, [*command, "-K30000"], mates).run_map(
        shared_pool, *options, check=False
    )
    assert result.returncode == 1 and "paired reads have different names" in result.stderr
    assert WARNING not in result.stderr and "--allow-split-dependence" not in result.stderr
