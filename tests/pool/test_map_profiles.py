"""Users' profiles, and programs that expect compressed input, under `flockfork map`."""

import sys

import map_jobs
import pytest
from map_jobs import MapJob, get_aligner_command

MATES = map_jobs.generate_reads()


def add_gzip_suffixes(job):
    job.input_names = [
        (job.directory / name).rename(job.directory / f"{name}.fq.gz").name
        for name in job.input_names
    ]


def remove_command_lines(lines):
    return [line for line in lines if not line.startswith(("@PG", "@CO"))]


@pytest.mark.parametrize(
    "name, extra_arguments",
    [
        ("hisat2", ""),
        ("bowtie2", ""),
        ("STAR", "--readFilesCommand zcat"),
        ("STAR", "--readFilesCommand gunzip -c"),
        ("kraken2", "--gzip-compressed"),
    ],
)
def test_aligner_accepts_its_command_for_gzip_files(
    shared_pool, tmp_path, index_directory, name, extra_arguments
):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory, is_paired=True), MATES)
    expected_lines = remove_command_lines(job.run_standalone())
    job.command += extra_arguments.split()
    add_gzip_suffixes(job)
    job.run_map(shared_pool)
    assert remove_command_lines(job.read_output_lines()) == expected_lines


def test_decompressor_inside_script_is_refused(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sh", "-c", "gzip -dc {}"], MATES[:1])
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "tasks are plain text" in result.stderr
    job.assert_no_output_remains()


def test_program_selects_decoder_by_suffix(shared_pool, tmp_path):
    script = """
import gzip, sys
open_input = gzip.open if sys.argv[1].endswith(".gz") else open
sys.stdout.write(open_input(sys.argv[1], "rt").read())
"""
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], MATES[:1])
    add_gzip_suffixes(job)
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(MATES[0])


def test_profile_describes_unknown_program(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["sed", "$q3", "{}"], MATES[:1])
    (tmp_path / "sed.toml").write_text("[sed]\nprocess = 'sed'\nno_match_exit_status = 3\n")
    assert job.run_map(shared_pool, check=False).returncode == 1
    job.run_map(shared_pool, "--profile=sed.toml")
    assert job.output_path.read_text() == "".join(MATES[0])


@pytest.mark.parametrize(
    "text, expected_error",
    [
        ("[a]\nprocess = 'cat'\nrefused.b = {option = '-u', reason = 'slow'}", "supported: slow"),
        ("[a]\nproces = 'cat'", "cat.toml:2: unknown key a.proces"),
        (None, "cat.toml: No such file"),
    ],
)
def test_profile_stops_job(shared_pool, tmp_path, text, expected_error):
    job = MapJob(tmp_path, ["cat", "-u", "{}"], MATES[:1])
    if text is not None:
        (tmp_path / "cat.toml").write_text(text)
    result = job.run_map(shared_pool, "--profile=cat.toml", check=False)
    assert result.returncode != 0 and expected_error in result.stderr
