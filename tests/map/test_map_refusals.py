"""Ordinary commands that `map` refuses with their true cause, and the commands that it advises."""

import subprocess

import pytest
from map_jobs import MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
READS = MATES[:1]
GO_CAUSE = "Go and statically linked programs"
SLOW_READER = 'while read -r line; do sleep 0.2; done < "$0"'


def assert_refusal(pool, job, *expected_texts):
    result = job.run_map(pool, check=False)
    assert result.returncode == 1, result.stderr
    assert all(text in result.stderr for text in expected_texts), result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("input_name", ["reads1", "reads.fq.gz"])
def test_go_program_is_refused(shared_pool, tmp_path, input_name):
    job = MapJob(tmp_path, ["seqkit", "fq2fa", "{}"], READS)
    (tmp_path / "reads1").rename(tmp_path / input_name)
    job.input_names = [input_name]
    assert_refusal(shared_pool, job, GO_CAUSE)


def test_static_program_is_refused_before_its_end(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["busybox", "sh", "-c", SLOW_READER, "{}"], READS)
    (tmp_path / "reads1").write_text("".join(READS[0]))
    assert_refusal(shared_pool, job, "reads1 without a fork", GO_CAUSE)


def test_static_helper_can_read_the_input_before_the_program(shared_pool, tmp_path):
    helper = 'for index in 1 2 3 4 5 6 7; do read -r line; sleep 0.5; done < "$0"'
    script = f"""busybox sh -c '{helper}' "$0"; exec cat "$0" """
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], READS)
    (tmp_path / "reads1").write_text("".join(READS[0]))
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS[0])


def test_wrapper_must_keep_the_preloaded_library(shared_pool, index_directory, tmp_path):
    aligner = get_aligner_command("minimap2", index_directory)
    job = MapJob(tmp_path, ["sh", "-c", 'LD_PRELOAD=libm.so.6 "$@"', "sh", *aligner], READS)
    assert_refusal(shared_pool, job, "LD_PRELOAD=LIBRARY:$LD_PRELOAD")
    job.command[2] = 'LD_PRELOAD=libm.so.6:$LD_PRELOAD "$@"'
    job.run_map(shared_pool)
    assert len(job.read_output_lines()) > len(READS[0])


@pytest.mark.parametrize("option", ["-j 2", "-j0", "--cores=12"])
def test_cutadapt_with_workers_is_refused(shared_pool, tmp_path, option):
    job = MapJob(tmp_path, ["cutadapt", *option.split(), "-a", "AGATCGG", "{}"], READS)
    assert_refusal(shared_pool, job, "worker processes", "-j 1")


def test_cutadapt_with_one_core_equals_a_plain_run(shared_pool, tmp_path):
    job = MapJob(tmp_path, "cutadapt --quiet -j 1 -a AGATCGG {}".split(), READS)
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()


def test_split_prefix_is_refused_before_the_index_is_loaded(shared_pool, tmp_path):
    job = MapJob(tmp_path, "minimap2 -a --split-prefix part absent.mmi {}".split(), READS)
    assert_refusal(shared_pool, job, "--split-prefix is not supported", "-I 100G -d")


def read_star_records(directory):
    return subprocess.check_output(["samtools", "view", directory / "Aligned.out.bam"])


def test_star_progress_lines_are_named_as_the_cause(shared_pool, index_directory, tmp_path):
    command = f"STAR --genomeDir {index_directory}/star --outSAMtype BAM Unsorted"
    command += " --chimSegmentMin 10 --chimOutType WithinBAM --readFilesIn {1} {2}"
    job = MapJob(tmp_path, command.split(), MATES)
    assert_refusal(shared_pool, job, "progress", "add --outStd SAM")
    job.command += ["--outStd", "SAM"]
    job.run_map(shared_pool)
    job.run_standalone()
    assert read_star_records(tmp_path) == read_star_records(tmp_path / "standalone")


def test_star_options_for_bam_input_are_refused_before_the_index_is_loaded(shared_pool, tmp_path):
    command = "STAR --genomeDir absent --readFilesType SAM PE --readFilesCommand samtools view"
    job = MapJob(tmp_path, [*command.split(), "--readFilesIn", "{}"], READS)
    assert_refusal(shared_pool, job, "--readFilesType SAM is not supported", "STAR gets FASTQ")
