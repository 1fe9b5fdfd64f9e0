"""--input-filter and --output-filter of `flockfork map`."""

import itertools
import json
import random

import map_jobs
import pytest
from map_jobs import MapJob, get_aligner_command
from test_map_bam_input import run_script
from test_map_collection import host_directory  # noqa: F401

MATES = map_jobs.generate_reads()
INTERLEAVED = (list(itertools.chain(*zip(*MATES))),)
ASSUMPTION = "--assume-independent"
# Drops every third pair, and the first five bases of each read.
TRIMMER = """awk 'NR % 4 == 1 { keeps = substr($1, 6) % 3 != 0 }
    NR % 2 == 0 { $0 = substr($0, 6) } keeps'"""
FASTP = "fastp --stdin --stdout --interleaved_in --dont_eval_duplication"


def trim_reads(records):
    return [
        "".join(line[5 * (line_index % 2) :] for line_index, line in enumerate(lines))
        for lines in (record.splitlines(keepends=True) for record in records)
        if int(lines[0][5:].split("/")[0]) % 3 != 0
    ]


def list_records(lines):
    return [line for line in lines if not line.startswith("@")]


def create_aligner_job(directory, index_directory, name="minimap2", mates=MATES):
    return MapJob(directory, get_aligner_command(name, index_directory, len(mates) == 2), mates)


@pytest.mark.parametrize(
    "name, mates, data_path",
    [
        ("minimap2", MATES, "direct"),
        ("minimap2", INTERLEAVED, "submitter"),
        ("bowtie2", MATES, "submitter"),
    ],
    ids=["split", "interleaved", "wrapper"],
)
def test_output_equals_that_of_a_pipeline(
    shared_pool, tmp_path, index_directory, name, mates, data_path
):
    job = create_aligner_job(tmp_path, index_directory, name, mates)
    job.run_map(
        shared_pool,
        f"--input-filter={TRIMMER}",
        "--output-filter=samtools view -h -F 16 | sed s/contig/chr/g",
        f"--data-path={data_path}",
        ASSUMPTION,
    )
    job.read_task_record_counts()
    job.mates = tuple(map(trim_reads, mates))
    expected_lines = [
        line.replace("contig", "chr")
        for line in job.run_standalone()
        if line.startswith("@SQ") or not (line.startswith("@") or int(line.split()[1]) & 16)
    ]
    lines = job.read_output_lines()
    assert [line for line in lines if not line.startswith(("@HD", "@PG"))] == expected_lines
    assert sum("PN:samtools" in line for line in lines) == 1


def test_filters_precede_sort_and_read_groups(shared_pool, tmp_path, index_directory):
    job = create_aligner_job(tmp_path, index_directory, "bwa")
    job.command.insert(2, "-K20000")
    filters = [
        f"--input-filter={TRIMMER}",
        "--output-filter=samblaster -a --addMateTags 2>/dev/null | samtools view -h -q 10",
    ]
    arguments = job.format_arguments(*filters, ASSUMPTION, "--sort", r"--read-group=@RG\tID:a")
    arguments[arguments.index("--output=output")] = "--output=out.bam"
    result = shared_pool.run_command(*arguments, cwd=tmp_path)
    assert "numbers its reads from 0" not in result.stderr
    job.read_task_record_counts()
    records = run_script(job, "samtools view out.bam").splitlines()
    assert all("\tMC:Z:95M" in record and "\tRG:Z:a" in record for record in records)
    job.mates = tuple(map(trim_reads, MATES))
    expected_fields = [line.split("\t") for line in list_records(job.run_standalone())]
    assert sorted(record.split("\t")[:4] for record in records) == sorted(
        fields[:4] for fields in expected_fields if int(fields[4]) >= 10
    )


def test_tags_of_bam_input_bypass_the_filters(shared_pool, tmp_path, index_directory):
    job = create_aligner_job(tmp_path, index_directory, mates=INTERLEAVED)
    run_script(job, r"gzip -dc < reads1 | sed '1~4s/$/\tRX:Z:AC/' > tagged")
    run_script(job, "samtools import -T RX -s tagged -o reads.bam")
    job.input_names = ["reads.bam"]
    filters = [f"--input-filter={TRIMMER} | sed /RX:Z/Q1", "--output-filter=samtools view -h"]
    job.run_map(shared_pool, *filters, ASSUMPTION)
    records = list_records(job.read_output_lines())
    assert len(records) == 1600 and all(record.endswith("\tRX:Z:AC") for record in records)


def test_task_can_lose_all_reads(shared_pool, tmp_path, index_directory):
    job = create_aligner_job(tmp_path, index_directory)
    command = r"paste - - - - | sed -n '/^@read119[0-9]/s/\t/\n/gp'"
    job.run_map(shared_pool, f"--input-filter={command}", ASSUMPTION)
    assert list_records(job.read_output_lines()) == list_records(job.run_standalone(1190))


def test_fasta_mates_can_have_other_names(shared_pool, tmp_path):
    mates = tuple(
        [f">r{index}.{mate}\n{'ACGT' * 25}\n" for index in range(500)] for mate in range(1, 3)
    )
    job = MapJob(tmp_path, ["paste", "{1}", "{2}"], mates)
    job.run_map(shared_pool, "--input-filter=sed '/^>r1/,+1d; s/^>.*/&x/'", ASSUMPTION)
    names = [f">r{index}.1x\t>r{index}.2x" for index in range(500) if str(index)[0] != "1"]
    assert job.read_output_lines()[::2] == names


@pytest.mark.parametrize(
    "option, expected_error",
    [
        ("--input-filter=sed s/A/C/", "no profile vouches for `sed`"),
        ("--output-filter=samtools view -h | cut -f 1", "no profile vouches for `cut`"),
        ("--output-filter=samtools view -c", "no profile vouches for `samtools view -c`"),
        ("--output-filter=samtools view $OPTIONS", "no profile vouches for `samtools view $OPT"),
        ("--output-filter=samblaster", "add an option that matches `@(-a|--acceptDupMarks)`"),
        (f"--input-filter={FASTP} --dedup", "with `--dedup`, the output depends"),
        ("--input-filter=fastp --stdin --interleaved_in", "would drop every read"),
    ],
)
def test_filter_needs_a_profile(shared_pool, tmp_path, option, expected_error):
    job = MapJob(tmp_path, ["cat", "{}"], INTERLEAVED)
    environment = shared_pool.environment | {"FLOCKFORK_ASSUME_INDEPENDENT": "0"}
    arguments = job.format_arguments(option)
    result = shared_pool.run_command(*arguments, cwd=tmp_path, env=environment, check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    assert option.split("=")[0] in result.stderr
    job.assert_no_output_remains()


UNIQUE_BASES = "paste - - - - - - - - | awk -F '\t' '!counts[$2]++' | tr '\t' '\n'"


@pytest.mark.parametrize(
    "name, option",
    [
        ("minimap2", f"--input-filter={UNIQUE_BASES}"),
        ("minimap2", "--output-filter=samblaster"),
        ("minimap2", "--output-filter=samtools sort -O sam"),
        ("minimap2", "--output-filter=samtools view -c"),
        ("paste", f"--input-filter={UNIQUE_BASES}"),
        ("paste", "--output-filter=cat -n"),
    ],
)
def test_split_check_refuses_dependent_filter(shared_pool, tmp_path, index_directory, name, option):
    job = create_aligner_job(tmp_path, index_directory)
    if name == "paste":
        job.command = ["paste", "{1}", "{2}"]
    result = job.run_map(shared_pool, option, ASSUMPTION, check=False)
    assert result.returncode == 1 and option.split("=")[0] in result.stderr
    assert "depends on where the input is cut" in result.stderr or "SO:coord" in result.stderr
    job.assert_no_output_remains()


# These act only on a read of a later task.
@pytest.mark.parametrize(
    "mates, option, expected_error",
    [
        (MATES, r"--input-filter=sed '\%^@read900/2%,+3d'", 'broken a pair: it wrote the read "'),
        (INTERLEAVED, r"--input-filter=sed '\%^@read900/1%,+3d'", "broken a pair"),
        (MATES, r"--input-filter=sed '\%^@read900/2%,+7d'", "broken a pair"),
        (MATES, "--input-filter=sed s%read900/2%read900/1%", "broken a pair"),
        (MATES, "--input-filter=sed /^@read900/d", "the output of --input-filter: record"),
        (MATES, "--input-filter=true", "before it had read all of its standard input"),
        (
            MATES,
            "--input-filter=sed /^@read900/Q3 | cat || { echo no adapter >&2; exit 3; }",
            "--input-filter: exited with status 3; its log ends with:\nno adapter",
        ),
        (MATES, "--output-filter=sed /^read900/Q4 | cat", "--output-filter: exited with status 4"),
        (MATES, "--output-filter=missing-filter", "missing-filter: command not found"),
        (MATES, "--output-filter=tee copy", "copy, where the clones' output would be lost"),
    ],
)
def test_faulty_filter_fails_the_job(
    shared_pool, tmp_path, index_directory, mates, option, expected_error
):
    job = create_aligner_job(tmp_path, index_directory, mates=mates)
    result = job.run_map(shared_pool, option, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    job.assert_no_output_remains()
    assert not (tmp_path / "copy").exists()


def test_crashed_filter_runs_again(shared_pool, tmp_path, host_directory):  # noqa: F811
    job = MapJob(tmp_path, ["cat", "{}"], MATES[:1])
    command = f"if mkdir {host_directory}/marker; then head -n 4; kill -KILL $$; fi; cat"
    job.run_map(shared_pool, f"--input-filter={command}", "--allow-split-dependence")
    assert job.output_path.read_text() == "".join(MATES[0])
    assert (host_directory / "marker").exists()


def test_files_of_filter_are_private_and_collected(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], MATES[:1])
    # The background process writes after the shell's exit.
    command = "path=$(mktemp); cat > $path; (sleep 0.1; tee copy < $path) &"
    job.run_map(shared_pool, f"--output-filter={command}", "--collect-directory=files", ASSUMPTION)
    assert len(list(tmp_path.glob("files/*/*"))) == len(job.read_task_record_counts())
    copies = sorted(tmp_path.glob("files/*/copy"), key=lambda path: int(path.parent.name))
    assert "".join(path.read_text() for path in copies) == "".join(MATES[0])
    assert job.output_path.read_text() == "".join(MATES[0])


def generate_adapter_reads(pair_count):
    generator = random.Random(3)
    for index in range(pair_count):
        fragment = "".join(generator.choices("ACGT", k=generator.choice([70, 150, 150, 300])))
        reverse_complement = fragment[::-1].translate(str.maketrans("ACGT", "TGCA"))
        for mate, strand in enumerate([fragment, reverse_complement], start=1):
            weights = [generator.choice([1, 1, 1, 20]), 3, 10]
            qualities = "".join(generator.choices("#5I", weights, k=100))
            bases = strand + "AGATCGGAAGAGCACACGTCTGAACTCCAGTCA"
            yield f"@r{index}/{mate}\n{bases[:100]}\n+\n{qualities}\n"


def test_fastp_report_has_the_counts_of_a_plain_run(shared_pool, tmp_path):
    # The last tasks are large enough for the threads of fastp to reorder their reads.
    job = MapJob(tmp_path, ["cat", "{}"], (list(generate_adapter_reads(30_000)),))
    environment = shared_pool.environment | {"FLOCKFORK_ASSUME_INDEPENDENT": "0"}
    arguments = job.format_arguments("--input-filter=fastp --stdin --stdout --interleaved_in -x")
    shared_pool.run_command(*arguments, cwd=tmp_path, env=environment)
    assert max(job.read_task_record_counts()) > 3000
    assert not (tmp_path / "fastp.html").exists()
    expected_text = run_script(job, f"gzip -dc < reads1 | {FASTP} -x -w 1 -j expected.json")
    assert job.output_path.read_text() == expected_text
    report, expected_report = (
        json.loads((tmp_path / name).read_text()) for name in ["fastp.json", "expected.json"]
    )
    assert list(report) == list(expected_report) and "--dont_eval_duplication" in report["command"]
    for stage in ["before_filtering", "after_filtering"]:
        expected_summary = expected_report["summary"][stage]
        assert report["summary"][stage] == pytest.approx(expected_summary, abs=2e-6, rel=0)
        for name in [f"read1_{stage}", f"read2_{stage}"]:
            for curves in ["quality_curves", "content_curves"]:
                for base, expected_curve in expected_report[name].pop(curves).items():
                    assert report[name][curves][base] == pytest.approx(expected_curve, rel=0.01)
                del report[name][curves]
            assert report[name] == expected_report[name]
    for name in ["filtering_result", "adapter_cutting", "polyx_trimming"]:
        assert report[name] == expected_report[name]
    assert report["summary"]["sequencing"] == expected_report["summary"]["sequencing"]
    assert report["insert_size"]["peak"] == 150


def test_mates_can_get_a_umi_after_their_suffix(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["paste", "{1}", "{2}"], MATES)
    job.run_map(shared_pool, f"--input-filter={FASTP} -U --umi_loc read1 --umi_len 4 -j /dev/null")
    umis = [record.split()[1][:4] for record in MATES[0]]
    headers = [f"@read{index}/1:{umi}\t@read{index}/2:{umi}" for index, umi in enumerate(umis)]
    assert job.read_output_lines()[::4] == headers


@pytest.mark.xfail(raises=FileNotFoundError, strict=True, reason="see docs/known-issues.md")
def test_argument_of_fastp_has_a_quotation_mark(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], INTERLEAVED)
    result = job.run_map(shared_pool, f"--input-filter={FASTP} -R 'lane \"1\"'", check=False)
    assert result.returncode == 0 or "it is not a report of fastp" in result.stderr
    assert job.output_path.read_text() == "".join(INTERLEAVED[0])


def test_reads_with_repeated_names_keep_their_order(shared_pool, tmp_path):
    reads = [f"@r{index % 7}\n" + read.partition("\n")[2] for index, read in enumerate(MATES[0])]
    job = MapJob(tmp_path, ["cat", "{}"], (reads,))
    job.run_map(shared_pool, "--input-filter=fastp --stdin --stdout -w 1")
    assert job.output_path.read_text() == "".join(reads)


def test_lost_host_changes_neither_records_nor_counts(create_pool, tmp_path, index_directory):
    pool = create_pool(4)
    job = create_aligner_job(tmp_path, index_directory)
    job.clone_count = 2
    filters = [f"--input-filter={FASTP} -f 5", "--output-filter=samtools view -h -F 16"]
    job.run_map(pool, *filters)
    expected_texts = [(tmp_path / name).read_text() for name in ["output", "fastp.json"]]
    process = job.start_gated_map(pool, *filters)
    job.wait_for_clones_at_gate(process)
    fork_id = pool.read_json("forks")[-1]["fork_id"]
    pool.inject_fault(pool.read_json("inspect", fork_id)["members"][1]["host"], "kill")
    job.open_gate()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert [(tmp_path / name).read_text() for name in ["output", "fastp.json"]] == expected_texts
    assert json.loads(expected_texts[1])["summary"]["before_filtering"]["total_reads"] == 2400
