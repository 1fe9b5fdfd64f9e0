"""`flockfork map` cuts the input only for a command that a profile or the user vouches for."""

import random
import subprocess

import pytest
from map_jobs import MapJob, generate_reads, get_aligner_command

MATES = generate_reads()
NAMES_COMMAND = ["sed", "-n", "1~4p", "{}"]
FASTP = "fastp --stdout -j /dev/null -h /dev/null -w 1 --dont_eval_duplication"


def run_map(pool, job, *options, **variables):
    """Runs `job` without the FLOCKFORK_ASSUME_INDEPENDENT of the pool's environment."""
    environment = dict(pool.environment, BLAST_USAGE_REPORT="false")
    del environment["FLOCKFORK_ASSUME_INDEPENDENT"]
    return pool.run_command(
        *job.format_arguments(*options), cwd=job.directory, env=environment | variables, check=False
    )


def assert_refusal(result, job, expected_text):
    assert result.returncode == 1 and expected_text in result.stderr, result.stderr
    job.assert_no_output_remains()


def assert_output_of_plain_run(result, job):
    assert result.returncode == 0, result.stderr
    assert job.read_output_lines() == job.run_standalone() != []


@pytest.mark.parametrize("variables", [{}, {"FLOCKFORK_ASSUME_INDEPENDENT": "0"}])
def test_dependence_beyond_the_sample_is_refused(shared_pool, tmp_path, variables):
    records = [f">read{index}\nACGT\n" for index in range(40_000)]
    job = MapJob(tmp_path, ["awk", 'NR <= ENVIRON["LINE_LIMIT"]', "{}"], (records,))
    result = run_map(shared_pool, job, LINE_LIMIT="40000", **variables)
    assert_refusal(result, job, "no profile vouches for `awk`")
    assert "--assume-independent" in result.stderr


@pytest.mark.parametrize(
    "command, record_count",
    [
        ("head -n20000", 15_000),
        ("tail -20000", 15_000),
        ("awk NR<=20000", 15_000),
        ("awk -f limit.awk", 100_000),
    ],
)
def test_read_limit_beyond_the_sample_is_refused(shared_pool, tmp_path, command, record_count):
    (tmp_path / "limit.awk").write_text("NR <= 20000")
    records = [f">read{index}\nACGT\n" for index in range(record_count)]
    job = MapJob(tmp_path, [*command.split(), "{}"], (records,))
    expected_text = "limits the number of reads" if "head" in command else "no profile vouches"
    assert_refusal(run_map(shared_pool, job), job, expected_text)


@pytest.mark.parametrize(
    "options, variables, expects_check",
    [
        (["--assume-independent"], {}, True),
        ([], {"FLOCKFORK_ASSUME_INDEPENDENT": "1"}, True),
        (["--allow-split-dependence"], {}, False),
    ],
)
def test_user_can_vouch_for_a_command(shared_pool, tmp_path, options, variables, expects_check):
    job = MapJob(tmp_path, NAMES_COMMAND, MATES[:1])
    assert_output_of_plain_run(run_map(shared_pool, job, *options, **variables), job)
    assert ("split_check_end" in job.read_report()["elapsed_seconds"]) == expects_check


def test_split_check_refuses_a_wrong_assumption(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["wc", "-l", "{}"], MATES[:1])
    result = run_map(shared_pool, job, "--assume-independent")
    assert_refusal(result, job, "output depends on where the input is cut")


@pytest.mark.parametrize(
    "name, option, expected_text",
    [
        ("minimap2", "--print-qname", "{1} --print-qname`"),
        ("bowtie2", "-u500000", "limits the number of reads"),
    ],
)
def test_refusal_names_the_unlisted_option(
    shared_pool, tmp_path, index_directory, name, option, expected_text
):
    job = MapJob(tmp_path, [*get_aligner_command(name, index_directory), option], MATES[:1])
    assert_refusal(run_map(shared_pool, job), job, expected_text)


def test_job_of_a_resident_parent_needs_the_assumption(shared_pool, tmp_path):
    job = MapJob(tmp_path, [], MATES[:1])
    server = shared_pool.start_command("serve", "unlisted", "--", *NAMES_COMMAND, cwd=tmp_path)
    try:
        assert server.stdout.readline() == "ready\n"
        result = run_map(shared_pool, job, "--parent=unlisted")
        assert_refusal(result, job, "no profile vouches for `sed`")
        result = run_map(shared_pool, job, "--parent=unlisted", "--assume-independent")
    finally:
        server.terminate()
        server.communicate(timeout=120)
    job.command = NAMES_COMMAND
    assert_output_of_plain_run(result, job)


@pytest.mark.parametrize(
    "command",
    [
        f"{FASTP} -A -q 20 --cut_right --trim_front1=3 -i {{1}}",
        f"{FASTP} -a AGATCGGAAGAGC --in1 {{1}}",
        f"{FASTP} -i {{1}} -I {{2}}",
        "blastn -subject REF/genome.fa -evalue 1e-5 -query {1} -outfmt 6",
        "blastn -subject REF/genome.fa -task megablast -word_size 16 -query {1} -outfmt 6",
        "seqtk seq -A -l 60 {1}",
        "seqtk trimfq -b5 {1}",
        "seqtk comp {1}",
        "seqtk mergepe {1} {2}",
    ],
)
def test_program_with_a_profile_needs_no_option(
    shared_pool, tmp_path, index_directory, monkeypatch, command
):
    monkeypatch.setenv("BLAST_USAGE_REPORT", "false")
    mates = MATES if "{2}" in command else MATES[:1]
    job = MapJob(tmp_path, command.replace("REF", str(index_directory)).split(), mates)
    if command.startswith("blastn"):
        records = [">{}\n{}\n".format(*record[1:].split()) for record in MATES[0]]
        job = MapJob(tmp_path, job.command, (records,))
    assert_output_of_plain_run(run_map(shared_pool, job), job)


@pytest.mark.parametrize(
    "option, cause",
    [
        ("-task blastn", "depends on where the input is cut"),
        ("-word_size 11", "depends on where the input is cut"),
        ("-window_size 40", "depends on where the input is cut"),
        ("-word_size 14", "no profile vouches"),
    ],
)
def test_blastn_is_not_vouched_for_with_short_or_paired_seeds(
    shared_pool, tmp_path, index_directory, monkeypatch, option, cause
):
    monkeypatch.setenv("BLAST_USAGE_REPORT", "false")
    command = f"blastn -subject {index_directory}/genome.fa -query {{}} -outfmt 6 {option}"
    job = MapJob(tmp_path, command.split(), ([">query\nACGT\n"],))
    assert_refusal(run_map(shared_pool, job), job, cause)


@pytest.mark.parametrize("header", ["", " \t", "\r", "?5"])
def test_blastn_needs_a_name_for_every_query(shared_pool, tmp_path, index_directory, header):
    records = ["> {}\n{}\n".format(*record[1:].split()) for record in MATES[0]]
    records[-2] = f">{header}\nACGT\n"
    command = f"blastn -subject {index_directory}/genome.fa -query {{}} -outfmt 6"
    job = MapJob(tmp_path, command.split(), (records,))
    result = run_map(shared_pool, job)
    assert_refusal(result, job, "give every query a name")
    assert '"> read' not in result.stderr
    assert run_map(shared_pool, job, "--allow-split-dependence").returncode == 0


def test_fastp_needs_an_explicit_poly_g_option_for_mixed_instruments(shared_pool, tmp_path):
    body = f"{'ACTA' * 20}{'G' * 20}\n+\n{'I' * 100}\n"
    records = [f"@{prefix}:{index}\n{body}" for prefix in ("A001", "M001") for index in range(600)]
    job = MapJob(tmp_path, f"{FASTP} -A -i {{}}".split(), (records,))
    assert_refusal(run_map(shared_pool, job), job, "pass -g or -G")
    job.command.append("-g")
    assert_output_of_plain_run(run_map(shared_pool, job), job)


def test_repeat_index_of_hisat2_needs_read_lengths(shared_pool, tmp_path):
    generator = random.Random(1)
    repeat, *spacers = ("".join(generator.choices("ACGT", k=400)) for _ in range(7))
    positions = " ".join(f"chr:{800 * index + 400}:+" for index in range(5))
    (tmp_path / "genome.fa").write_text(f">chr\n{repeat.join(spacers)}\n")
    (tmp_path / "repeats.fa").write_text(f">rep100-300\n{repeat}\n")
    (tmp_path / "repeats.info").write_text(f">rpt_0*0\trep100-300\t0\t400\t5\t0\n{positions}\n")
    build_line = "hisat2-build --repeat-ref repeats.fa --repeat-info repeats.info genome.fa index"
    subprocess.run(build_line.split(), cwd=tmp_path, check=True, capture_output=True)
    command = f"hisat2 --no-temp-splicesite --trim3 25 -x {tmp_path}/index -U {{}}".split()
    job = MapJob(tmp_path, command, MATES[:1])
    assert_refusal(run_map(shared_pool, job), job, "or --no-repeat-index")
    for options in (["--no-repeat-index"], ["--read-lengths", "100"]):
        job.command = command + options
        assert_output_of_plain_run(run_map(shared_pool, job), job)
