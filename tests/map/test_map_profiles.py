"""Users' profiles, and programs that expect compressed input, under `flockfork map`."""

import subprocess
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
        ("STAR", "--readFilesCommand zcat -f"),
        ("STAR", "--readFilesCommand pigz -dc -p 4"),
        ("kraken2", "--gzip-compressed"),
    ],
)
def test_aligner_accepts_its_command_for_gzip_files(
    shared_pool, tmp_path, index_directory, name, extra_arguments
):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory, is_paired=True), MATES)
    job.command += ["--outSAMattrRGline", "ID:s"] * (name == "STAR")  # It takes any further value.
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


def write_script(path, text):
    path.write_text(text)
    path.chmod(0o755)


@pytest.mark.parametrize(
    "arguments",
    [
        "--outFilterType=BySJout --readFilesIn $0",
        "--parametersFiles parameters --readFilesIn $0",
        "--outFilterType BySJout --readFilesIn $(realpath $0)",
        "--outFilterType BySJout --readFilesIn link",
    ],
)
def test_refused_option_is_found_in_any_form(shared_pool, tmp_path, index_directory, arguments):
    script = f"STAR --genomeDir {index_directory}/star --outStd SAM {arguments}"
    job = MapJob(tmp_path, ["sh", "-c", script, "{}"], MATES[:1])
    (tmp_path / "parameters").write_text("outFilterType\tBySJout\n")
    (tmp_path / "link").symlink_to("reads1")
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "BySJout is not supported" in result.stderr


def test_other_steps_of_a_script_keep_their_arguments(shared_pool, tmp_path, index_directory):
    aligner = f"bowtie2 -x {index_directory}/genome"
    other_step = f"{aligner} -U other_reads1 --no-unal --un unaligned.$step >sam.$step"
    script = f"step=1; {other_step}; {aligner} -U $0; step=2; {other_step}"
    write_script(tmp_path / "script", "#!/bin/sh\n" + script.replace("$0", "$1"))
    record = f"@read\n{'A' * 50}\n+\n{'I' * 50}\n"
    (tmp_path / "other_reads1").write_text(record)
    MapJob(tmp_path, ["./script", "{}"], MATES[:1]).run_map(shared_pool)
    for step in "12":
        assert (tmp_path / f"unaligned.{step}").read_text() == record
        assert "A" * 50 not in (tmp_path / f"sam.{step}").read_text()


def test_script_named_like_star_keeps_its_arguments(shared_pool, tmp_path):
    write_script(tmp_path / "STAR_run", '#!/bin/bash --norc\necho $#; cat "$2"')
    (tmp_path / "genome.fa").write_text(">contig\nACGT\n")
    job = MapJob(tmp_path, ["./STAR_run", "genome.fa", "{}"], MATES[:1])
    job.run_map(shared_pool)
    assert job.read_output_lines()[0] == "2"


def test_profile_of_an_interpreter_does_not_vouch_for_a_script(shared_pool, tmp_path):
    script = f"#!{sys.executable}\nimport sys; print(len(open(sys.argv[1]).read()))"
    write_script(tmp_path / "pycount", script)
    (tmp_path / "py.toml").write_text("[py]\nprocess = 'py*'\nvouched_commands = ['PATH {1}']")
    job = MapJob(tmp_path, ["./pycount", "{}"], MATES[:1])
    result = job.run_map(shared_pool, "--profile=py.toml", check=False)
    assert result.returncode == 1 and "depends on where the input is cut" in result.stderr


def test_kraken2_reads_the_stored_file_if_another_process_is_forked(
    shared_pool, tmp_path, index_directory
):
    script = f"kraken2 --db {index_directory}/kraken --gzip-compressed $0 >$1; sed '' $0"
    job = MapJob(tmp_path, ["sh", "-ec", script, "{}", "actual"], MATES[:1])
    command = ["sh", "-ec", script, "reads1", "expected"]
    subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    job.run_map(shared_pool, "--fork-in=sed")
    assert (tmp_path / "actual").read_text() == (tmp_path / "expected").read_text()


@pytest.mark.parametrize("pattern, expected_status", [("read1199", "0"), ("absent", "1")])
def test_wrapper_gets_the_status_of_grep(shared_pool, tmp_path, pattern, expected_status):
    job = MapJob(tmp_path, ["sh", "-c", f"grep {pattern} {{}}; echo $?"], MATES[:1])
    job.run_map(shared_pool)
    assert job.read_output_lines()[-1] == expected_status


@pytest.mark.parametrize("name", ["kraken2", "hisat2_read_statistics.py"])
def test_profile_applies_to_script_that_starts_through_env(shared_pool, tmp_path, name):
    script = "#!/usr/bin/env perl\nopen(my $file, '<', $ARGV[0]) or die; print <$file>;"
    (tmp_path / name).write_text(script)
    (tmp_path / name).chmod(0o755)
    job = MapJob(tmp_path, ["sh", "-c", f"./{name} $0 && cat $0", "{}"], ([">read\nACGT\n"],))
    job.run_map(shared_pool)
    assert job.read_output_lines() == [">read", "ACGT"]


def test_fork_in_skips_a_shell_script_with_the_name_of_the_program(shared_pool, tmp_path):
    (tmp_path / "tac").write_text("#!/usr/bin/env bash\nread -r line <$1 && tac $1")
    (tmp_path / "tac").chmod(0o755)
    job = MapJob(tmp_path, ["./tac", "{}"], ([">read\nACGT\n"],))
    (tmp_path / "reads1").write_text(job.mates[0][0])
    job.run_map(shared_pool, "--fork-in=tac")
    assert job.read_output_lines() == ["ACGT", ">read"]
