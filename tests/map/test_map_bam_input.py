"""Unaligned BAM as the input of `flockfork map`."""

import itertools
import subprocess

import map_jobs
import pytest
from map_jobs import MapJob, get_aligner_command

MATES = map_jobs.generate_reads()
INTERLEAVED = (list(itertools.chain(*zip(*MATES))),)


def run_script(job, script):
    return subprocess.check_output(["bash", "-ec", script], cwd=job.directory, text=True)


def write_bam(job, records, read="AACG\tABCD"):
    lines = [f"{name}\t{flags}\t*\t0\t0\t*\t*\t0\t0\t{read}\n" for name, flags in records]
    (job.directory / "reads.sam").write_text("@HD\tVN:1.6\n" + "".join(lines))
    run_script(job, "samtools view -b -o reads1 reads.sam")


@pytest.mark.parametrize("mates", [MATES, INTERLEAVED], ids=["split", "interleaved"])
def test_output_equals_that_of_fastq(shared_pool, tmp_path, index_directory, mates):
    is_paired = len(mates) == 2
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory, is_paired), mates)
    import_options = "-1 reads1 -2 reads2" if is_paired else "-s reads1"
    run_script(job, f"samtools import {import_options} -o reads.bam")
    job.input_names = [f"{name},{name}" for name in job.input_names]
    job.run_map(shared_pool)
    expected_text = run_script(job, "grep -v ^@PG output")
    job.input_names = [f"reads.bam,reads{index + 1}" for index in range(len(mates))]
    job.run_map(shared_pool)
    assert run_script(job, "grep -v ^@PG output") == expected_text


@pytest.mark.parametrize(
    "records",
    [[], zip("abcd", [4, 20, 260, 2052]), zip("ab", [77, 77]), zip("aabb", [77, 141, 141, 77])],
)
def test_records_equal_those_of_samtools_fastq(shared_pool, tmp_path, records):
    job = MapJob(tmp_path, ["cat", "{}"], MATES[:1])
    write_bam(job, records)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == run_script(job, "samtools fastq reads1")


@pytest.mark.parametrize(
    "records, input_names, expected_error",
    [
        (zip("abab", [77, 77, 141, 141]), ["reads1"], "read a has no adjacent mate"),
        (zip("aab", [77, 141, 4]), ["reads1", "reads1"], "read b has no adjacent mate"),
        (zip("aa", [77, 141]), ["reads1", "reads2"], "the file has both mates"),
    ],
)
def test_wrong_pairing_is_refused(shared_pool, tmp_path, records, input_names, expected_error):
    job = MapJob(tmp_path, ["paste", *["{1}", "{2}"][: len(input_names)]], MATES)
    write_bam(job, records)
    job.input_names = input_names
    assert expected_error in job.run_map(shared_pool, check=False).stderr
    job.assert_no_output_remains()


def test_paired_file_without_a_suffix(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["paste", "{1}", "{2}"], MATES)
    run_script(job, "samtools import -1 reads1 -2 reads2 -O bam -o pairs; cp pairs pairs.bam")
    outputs = []
    for name in ("pairs", "pairs.bam"):
        job.input_names = [name, name]
        job.run_map(shared_pool)
        outputs.append(job.output_path.read_bytes())
    assert outputs[0] == outputs[1]


def test_mate_without_bases_is_refused(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], MATES[:1])
    write_bam(job, zip("aa", [77, 141]), read="*\t*")
    assert "read a has no bases" in job.run_map(shared_pool, check=False).stderr


@pytest.mark.parametrize("damage", ["head -c -28 a.bam", "head -c -99 a.bam; tail -c 28 a.bam"])
def test_damaged_file_is_refused(shared_pool, tmp_path, damage):
    job = MapJob(tmp_path, ["cat", "{}"], (MATES[0] * 20,))
    run_script(job, f"samtools import -0 reads1 -o a.bam; ({damage}) > reads1")
    assert "BAM file is truncated" in job.run_map(shared_pool, check=False).stderr
    job.assert_no_output_remains()


def test_file_that_changes_during_the_job_is_refused(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], MATES[:1])
    write_bam(job, zip("ab", [4, 4]))
    job.input_names = ["-,reads1"]
    arguments = job.format_arguments()
    process = shared_pool.start_command(*arguments, cwd=tmp_path, stdin=subprocess.PIPE)
    # This exceeds the pipe's capacity, so all lanes are open once it is written.
    process.stdin.write("".join(MATES[0]) * 8)
    write_bam(job, zip("abc", [4, 4, 4]))
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 1 and "the file was modified" in stderr
    job.assert_no_output_remains()
