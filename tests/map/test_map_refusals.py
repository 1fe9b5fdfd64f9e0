"""Ordinary commands that `map` refuses with their true cause, and the commands that it advises."""

import subprocess

import pytest

from map_jobs import MapJob, generate_reads

MATES = generate_reads()
READS = MATES[:1]
BYPASS_ADVICE = """--fork-in sh ... -- sh -c 'exec PROGRAM /dev/stdin < "$0"' {}"""


def assert_refusal(pool, job, *expected_texts):
    result = job.run_map(pool, check=False)
    assert result.returncode == 1, result.stderr
    assert all(text in result.stderr for text in expected_texts), result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("input_name", ["reads1", "reads.fq.gz"])
def test_go_program_runs_behind_a_shell(shared_pool, tmp_path, input_name):
    job = MapJob(tmp_path, ["seqkit", "fq2fa", "{}"], READS)
    expected_lines = job.run_standalone()
    (tmp_path / "reads1").rename(tmp_path / input_name)
    job.input_names = [input_name]
    assert_refusal(shared_pool, job, "Go and statically linked programs", BYPASS_ADVICE)
    job.command = ["sh", "-c", 'exec seqkit fq2fa /dev/stdin < "$0"', "{}"]
    job.run_map(shared_pool, "--fork-in=sh")
    assert job.read_task_record_counts() and job.read_output_lines() == expected_lines


def test_static_program_is_refused_before_its_end(shared_pool, tmp_path):
    script = 'while read -r line; do sleep 0.2; done < "$0"'
    job = MapJob(tmp_path, ["busybox", "sh", "-c", script, "{}"], READS)
    (tmp_path / "reads1").write_text("".join(READS[0]))
    assert_refusal(shared_pool, job, "reads1 without a fork", BYPASS_ADVICE)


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


def create_star_job(directory, index_directory, options, mates=MATES):
    command = f"STAR --genomeDir {index_directory}/star --outSAMtype BAM Unsorted {options}"
    return MapJob(directory, [*command.split(), "--readFilesIn", "{1}", "{2}"], mates)


def read_star_records(directory):
    return subprocess.check_output(["samtools", "view", directory / "Aligned.out.bam"])


def test_star_with_chimeras_in_its_bam_equals_a_plain_run(shared_pool, index_directory, tmp_path):
    # Every other second mate is of another contig.
    second_mates = [
        record.partition("\n")[0] + "\n" + MATES[1][index - index % 2 * 3].partition("\n")[2]
        for index, record in enumerate(MATES[1])
    ]
    options = "--chimSegmentMin 10 --chimOutType WithinBAM"
    job = create_star_job(tmp_path, index_directory, options, (MATES[0], second_mates))
    job.run_map(shared_pool)
    job.run_standalone()
    expected_records = read_star_records(tmp_path / "standalone")
    assert read_star_records(tmp_path) == expected_records and b"\t97\t" in expected_records


def test_star_progress_lines_are_named_as_the_cause(shared_pool, index_directory, tmp_path):
    job = create_star_job(tmp_path, index_directory, "--readNameSeparator /")
    assert_refusal(shared_pool, job, "progress", "add --outStd SAM")
    job.command += ["--outStd", "SAM"]
    job.run_map(shared_pool)
    job.run_standalone()
    assert read_star_records(tmp_path) == read_star_records(tmp_path / "standalone")
