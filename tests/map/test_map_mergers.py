"""The files and summaries that `flockfork map` merges equal those of a plain run."""

import contextlib
import dataclasses
import gzip
import os
import shlex
import subprocess

import pytest
from local_pool import wait_until
from map_jobs import CLONE_COUNT, MapJob
from pipeline_data import build_pipeline_indexes, simulate_reads

STAR = "STAR --genomeDir REF/star --readFilesIn {1} {2}"
RNASEQ = (
    f"{STAR} --sjdbGTFfile REF/genes.gtf --runRNGseed 0 --outFilterMultimapNmax 20"
    " --alignSJDBoverhangMin 1 --outSAMstrandField intronMotif --runThreadN 2"
)
RNASEQ_OUTPUTS = (
    "--outFileNamePrefix sample. --quantMode TranscriptomeSAM GeneCounts"
    " --quantTranscriptomeBan Singleend --outSAMtype BAM Unsorted --outReadsUnmapped Fastx"
    " --outSAMattributes NH HI AS NM MD --outSAMattrRGline ID:sample SM:sample"
)
SECONDARY_FLAG = "256"


@pytest.fixture(scope="module")
def index_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("indexes")
    build_pipeline_indexes(directory)
    return directory


@pytest.fixture
def create_job(tmp_path, index_directory):
    def create_job_from_text(text):
        command = text.replace("REF", str(index_directory)).split()
        return MapJob(tmp_path, command, simulate_reads()[: 2 if "{2}" in command else 1])

    return create_job_from_text


@contextlib.contextmanager
def serve_parent(pool, job):
    """Serves the job's command in another directory. Yields the arguments of `flockfork map`."""
    name = job.directory.name
    directory = job.directory.with_name(f"{name}-parent")
    directory.mkdir(exist_ok=True)
    parent = pool.start_command("serve", name, "--", *job.command, cwd=directory)
    try:
        assert parent.stdout.readline() == "ready\n", parent.communicate()
        arguments = job.format_arguments(f"--parent={name}", "--host=host1")
        yield arguments[: arguments.index("--")]
    finally:
        parent.terminate()
        parent.communicate()


@pytest.fixture(params=["direct", "script", "resident"])
def run_job(request, shared_pool):
    """Runs a job with each way of starting its program."""

    def run_job_with_options(job, *options, output="output"):
        if request.param == "script":
            job = dataclasses.replace(job, command=["sh", "-c", shlex.join(job.command) + " && :"])
        context = contextlib.nullcontext(job.format_arguments())
        if request.param == "resident":
            context = serve_parent(shared_pool, job)
        with context as arguments:
            arguments[arguments.index("--output=output")] = f"--output={output}"
            return shared_pool.run_command("map", *options, *arguments[1:], cwd=job.directory)

    return run_job_with_options


def read_lines(path):
    content = path.read_bytes()
    return (gzip.decompress(content) if path.suffix == ".gz" else content).splitlines(True)


def read_plain_summary(job):
    wrapper = ["sh", "-c", '"$@" 2>&1 >/dev/null | grep -v ^Warning', "sh"]
    lines = dataclasses.replace(job, command=wrapper + job.command).run_standalone()
    assert "alignment rate" in lines[-1]
    return "\n".join(lines)


def assert_files_equal(job, *names):
    for name in names:
        expected_lines = read_lines(job.directory / "standalone" / name)
        assert expected_lines
        assert read_lines(job.directory / name) == expected_lines


def assert_alignments_equal(job, name, *view_options):
    subprocess.run(["samtools", "quickcheck", job.directory / name], check=True)
    command = ["samtools", "view", *view_options, name]
    expected_lines = subprocess.check_output(command, cwd=job.directory / "standalone").splitlines()
    assert expected_lines
    assert subprocess.check_output(command, cwd=job.directory).splitlines() == expected_lines


def assert_sorted_bam_equals_a_plain_run(job, name, *view_options):
    command = ["samtools", "sort", "-o", job.directory / "standalone" / name]
    subprocess.run(command, input="\n".join(job.run_standalone()), text=True, check=True)
    assert_alignments_equal(job, name, *view_options)


def assert_star_logs_equal(job, name):
    """Skips the times. An average can differ by 1 in its last digit."""
    lines = (job.directory / name).read_text().splitlines()
    expected_lines = (job.directory / "standalone" / name).read_text().splitlines()
    for line, expected_line in zip(lines[4:], expected_lines[4:], strict=True):
        if "length" in line or "per base" in line:
            value, expected = (float(row.split()[-1].rstrip("%")) for row in (line, expected_line))
            assert value == pytest.approx(expected, abs=0.011), line
        else:
            assert line == expected_line


@pytest.mark.parametrize(
    "options",
    [
        "",
        "--outSJfilterCountUniqueMin -1 4 2 2 --outSJfilterCountTotalMin -1 4 2 2",
        "--outSJfilterIntronMaxVsReadN 100 500 500 500 --outSJfilterOverhangMin 40 35 30 25"
        " --outSJfilterDistToOtherSJmin 0 1 0 900",
    ],
)
def test_star_filters_junctions_by_their_totals(shared_pool, create_job, options):
    job = create_job(f"{STAR} {options} --outStd SAM --quantMode GeneCounts")
    job.run_map(shared_pool)
    assert len(job.read_task_record_counts()) > 5
    assert job.read_output_lines() == job.run_standalone()
    assert_files_equal(job, "SJ.out.tab", "ReadsPerGene.out.tab")
    assert_star_logs_equal(job, "Log.final.out")


def test_star_default_sam_file_is_merged(shared_pool, create_job):
    job = create_job(f"{STAR} --outFileNamePrefix results/")
    job.run_map(shared_pool)
    job.run_standalone()
    assert_alignments_equal(job, "results/Aligned.out.sam")


def test_rnaseq_recipe_equals_two_pass_mode(run_job, create_job):
    first_pass = "--readFilesCommand zcat --outSAMtype None --outFileNamePrefix pass1."
    first_job = create_job(f"{RNASEQ} {first_pass}")
    run_job(first_job)
    junction_path = first_job.directory / "pass1.SJ.out.tab"
    job = create_job(f"{RNASEQ} {RNASEQ_OUTPUTS} --sjdbFileChrStartEnd {junction_path}")
    run_job(job)
    create_job(f"{RNASEQ} {RNASEQ_OUTPUTS} --twopassMode Basic").run_standalone()
    names = ("SJ.out.tab", "ReadsPerGene.out.tab", "Unmapped.out.mate1", "Unmapped.out.mate2")
    assert_files_equal(job, *(f"sample.{name}" for name in names))
    assert_star_logs_equal(job, "sample.Log.final.out")
    assert_alignments_equal(job, "sample.Aligned.out.bam")
    # STAR draws the primary transcript from a random generator, which restarts in each task.
    name = "sample.Aligned.toTranscriptome.out.bam"
    assert_alignments_equal(job, name, "--remove-flags", SECONDARY_FLAG)


@pytest.mark.parametrize("options", ["", "--report-zero-counts", "--confidence 0.5"])
def test_taxprofiler_recipe_equals_a_plain_run(run_job, create_job, options):
    job = create_job(
        f"kraken2 --db REF/kraken --threads 2 --report report.txt --output reads.txt {options}"
        " --classified-out classified#.fq --unclassified-out unclassified#.fq --paired {1} {2}"
    )
    run_job(dataclasses.replace(job, command=[*job.command, "--gzip-compressed"]))
    job.run_standalone()
    names = (f"{prefix}classified_{mate}.fq" for prefix in ("", "un") for mate in (1, 2))
    assert_files_equal(job, "report.txt", "reads.txt", *names)
    expected_names = {"standalone", "output", "report.json", *job.input_names}
    plain_names = os.listdir(job.directory / "standalone")
    assert set(os.listdir(job.directory)) == expected_names.union(plain_names)


def test_files_of_repeated_tasks_count_once(create_pool, create_job):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job("kraken2 --db REF/kraken --report report.txt --output reads.txt {1}")
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    pool.inject_fault("host2", "kill")
    job.open_gate()
    _, log = process.communicate(timeout=120)
    assert process.returncode == 0, log
    assert job.read_report()["repeated_task_count"] > 0
    job.run_standalone()
    assert_files_equal(job, "report.txt", "reads.txt")


def test_sarek_recipe_equals_a_plain_run(run_job, create_job):
    job = create_job(r"bwa mem -K 100000000 -Y -B 3 -R @RG\tID:a\tSM:a -t 2 REF/genome.fa {1} {2}")
    run_job(job, "--sort", output="sample.bam")
    assert_sorted_bam_equals_a_plain_run(job, "sample.bam")


@pytest.mark.parametrize("program", ["bowtie2", "hisat2 --no-temp-splicesite --summary-file s.txt"])
def test_unaligned_reads_with_sorted_bam(run_job, create_job, program):
    job = create_job(f"{program} -x REF/genome -1 {{1}} -2 {{2}} --un-conc-gz un.gz")
    result = run_job(job, "--sort", r"--read-group=@RG\tID:a", output="sample.bam")
    assert read_plain_summary(job) in result.stderr
    assert_files_equal(job, "un.1.gz", "un.2.gz", *(["s.txt"] if "s.txt" in program else []))
    assert_sorted_bam_equals_a_plain_run(job, "sample.bam", "--remove-tag=RG")


def test_script_continues_with_the_merged_files(shared_pool, create_job):
    job = create_job("hisat2 --no-temp-splicesite -x REF/genome --un un.fq -U {1}")
    command = shlex.join(job.command).replace("'{1}'", '"../$1"')
    job.command = ["sh", "-ec", f"mkdir a; cd a; {command} 2> log; gzip un.fq", "sh", "{1}"]
    job.run_map(shared_pool)
    job.run_standalone()
    assert_files_equal(job, "a/un.fq.gz", "a/log")


def test_star_filters_of_a_parameter_file(shared_pool, create_job, tmp_path):
    (tmp_path / "parameters").write_text("outSJfilterOverhangMin 40 35 30 25\n")
    job = create_job(f"{STAR} --outStd SAM --parametersFiles {tmp_path}/parameters")
    job.run_map(shared_pool)
    job.run_standalone()
    assert_files_equal(job, "SJ.out.tab")


def test_samples_of_a_resident_parent_keep_their_files(shared_pool, create_job, tmp_path):
    job = create_job("kraken2 --db REF/kraken --report report.txt --output /dev/null {1}")
    job.run_standalone()
    expected_report = (tmp_path / "standalone" / "report.txt").read_text()
    with serve_parent(shared_pool, job) as arguments:
        stream_arguments = [word.replace("=reads1", "=-") for word in arguments]
        first = shared_pool.start_command(*stream_arguments, cwd=tmp_path, stdin=subprocess.PIPE)
        first.stdin.write("".join(job.mates[0]) * 4)
        first.stdin.flush()
        wait_until(lambda: len(list(tmp_path.glob(".flockfork-map-*"))) == 2, timeout_seconds=120)
        result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
        assert result.returncode == 1 and "another job is writing report.txt" in result.stderr
        shared_pool.run_command(*arguments, "--file-prefix=b/b.", cwd=tmp_path)
        _, log = first.communicate(timeout=120)
        assert first.returncode == 0, log
        first_report = (tmp_path / "report.txt").read_text()
        for _ in range(2):
            shared_pool.run_command(*arguments, cwd=tmp_path)
    assert (tmp_path / "report.txt.stale").read_text() == first_report != expected_report
    for name in ("b/b.report.txt", "report.txt.stale.2", "report.txt"):
        assert (tmp_path / name).read_text() == expected_report


@pytest.mark.parametrize("inputs", ["-U {1}", "-1 {1} -2 {2}", "--no-mixed -1 {1} -2 {2}"])
@pytest.mark.parametrize(
    "program", ["bowtie2", "hisat2", "hisat2 --new-summary --summary-file summary.txt"]
)
def test_alignment_summary_equals_a_plain_run(shared_pool, create_job, program, inputs):
    options = "--no-temp-splicesite" if "hisat2" in program else ""
    job = create_job(f"{program} {options} -x REF/genome {inputs}")
    assert read_plain_summary(job) in job.run_map(shared_pool).stderr
    if "--summary-file" in program:
        assert_files_equal(job, "summary.txt")


def test_summary_section_of_only_one_task_is_kept(shared_pool, create_job):
    job = create_job("bowtie2 -x REF/genome -1 {1} -2 {2}")
    job.mates[1][500] = "@read500\n\n+\n\n"  # bowtie2 counts the first mate as unpaired.
    job = dataclasses.replace(job)  # Writes the input files again.
    expected_summary = read_plain_summary(job)
    assert "were unpaired" in expected_summary
    assert expected_summary in job.run_map(shared_pool).stderr


@pytest.mark.parametrize("program", ["bowtie2 -k 2", "hisat2 --no-temp-splicesite"])
@pytest.mark.parametrize(
    ("options", "names"),
    [
        ("--un un.fq --al-gz=al.gz -U {1}", "un.fq al.gz"),
        ("--no-unal -U {1}", ""),
        ("--un-conc-gz u.gz --al-conc a% --no-unal -1 {1} -2 {2}", "u.1.gz u.2.gz a1 a2"),
    ],
)
def test_unaligned_reads_equal_a_plain_run(shared_pool, create_job, program, options, names):
    job = create_job(f"{program} -x REF/genome {options}")
    job.run_map(shared_pool)
    lines, expected_lines = (
        [line for line in output if not line.startswith("@PG")]
        for output in (job.read_output_lines(), job.run_standalone())
    )
    assert lines == expected_lines
    assert_files_equal(job, *names.split())


def convert_records(job, format_record):
    """Returns the job with each record replaced by `format_record` of its index and its lines."""
    mates = tuple(
        [format_record(index, record.splitlines()) for index, record in enumerate(records)]
        for records in job.mates
    )
    return dataclasses.replace(job, mates=mates)


def test_unaligned_reads_of_hisat2_can_lack_bases(shared_pool, create_job):
    job = create_job(
        "hisat2 --no-temp-splicesite --no-head -x REF/genome -1 {1} -2 {2} --un-conc u"
    )
    job = convert_records(
        job, lambda index, lines: "@empty\n\n+\n\n" if index == 20 else "\n".join(lines) + "\n"
    )
    job.run_map(shared_pool)
    assert job.read_output_lines() == job.run_standalone()
    assert_files_equal(job, "u.1", "u.2")


def test_paired_fasta_of_kraken2_equals_a_plain_run(run_job, create_job):
    job = create_job("kraken2 --db REF/kraken --unclassified-out u#.fa --paired {1} {2}")
    job = convert_records(job, lambda index, lines: f">read{index}\n{lines[1]}\n")
    run_job(job)
    assert job.read_output_lines() == job.run_standalone()
    assert_files_equal(job, "u_1.fa", "u_2.fa")


HISAT2_FOR_FASTA = "hisat2 -f --no-head --no-temp-splicesite -x REF/genome -U {1}"


@pytest.mark.parametrize("command", ["kraken2 --db REF/kraken {1}", HISAT2_FOR_FASTA])
def test_fasta_records_without_bases_are_kept(shared_pool, create_job, command):
    job = convert_records(
        create_job(command), lambda index, lines: f">read{index}\n{lines[1] * (index % 3 > 0)}\n"
    )
    job.run_map(shared_pool)
    assert len(job.read_task_record_counts()) > 3
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize("record", [">read{0}\n{1}\n", "@read{0}\n{1}\n+\n{2}\n"], ids=["f", "q"])
def test_hisat2_copies_reads_around_those_without_bases(shared_pool, create_job, tmp_path, record):
    def format_record(index, lines):
        bases = lines[1] * (index % 3 > 0)
        return record.format(index, bases, "I" * len(bases))

    command = HISAT2_FOR_FASTA if record[0] == ">" else HISAT2_FOR_FASTA.replace(" -f", " -q")
    job = convert_records(create_job(f"{command} --un unaligned --al aligned"), format_record)
    job.run_map(shared_pool)
    assert len(job.read_task_record_counts()) > 3
    assert job.read_output_lines() == job.run_standalone()
    for name in ("unaligned", "aligned"):
        assert (tmp_path / name).read_text() == (tmp_path / "standalone" / name).read_text()


def test_reads_that_the_aligner_would_number_are_refused(shared_pool, create_job):
    job = convert_records(
        create_job(HISAT2_FOR_FASTA), lambda index, lines: f">{index % 900 or ''}\n{lines[1]}\n"
    )
    assert "the read has no name" in job.run_map(shared_pool, check=False).stderr


def test_parent_of_star_keeps_earlier_merged_files(run_job, create_job, tmp_path):
    job = create_job(f"{STAR} --outSAMtype BAM Unsorted --outFileNamePrefix {tmp_path}/")
    (tmp_path / "Aligned.out.bam").write_text("earlier")
    run_job(job, "--file-prefix=b.")
    assert (tmp_path / "Aligned.out.bam").read_text() == "earlier"
    (tmp_path / "b.Aligned.out.bam").rename(tmp_path / "Aligned.out.bam")
    create_job(f"{STAR} --outSAMtype BAM Unsorted").run_standalone()
    assert_alignments_equal(job, "Aligned.out.bam")


def test_merged_files_can_have_any_path(shared_pool, create_job, tmp_path):
    options = "--report a/s.xz --output b/s.xz --classified-out link --unclassified-out fifo"
    job = create_job(f"kraken2 --db REF/kraken {options} {{1}}")
    for name in ("a", "b", "standalone/a", "standalone/b"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "link").symlink_to("a/target")
    os.mkfifo(tmp_path / "fifo")
    reader = subprocess.Popen(["cp", "fifo", "received"], cwd=tmp_path)
    try:
        job.run_map(shared_pool)
        assert reader.wait(timeout=120) == 0
    finally:
        reader.kill()
    (tmp_path / "received").replace(tmp_path / "fifo")
    job.run_standalone()
    assert_files_equal(job, "a/s.xz", "b/s.xz", "link", "fifo")


def test_read_group_is_refused_for_a_merged_alignment_file(shared_pool, create_job):
    job = create_job(f"{STAR} --outStd SAM --quantMode TranscriptomeSAM")
    result = job.run_map(shared_pool, r"--read-group=@RG\tID:a", check=False)
    assert result.returncode == 1 and "--outSAMattrRGline" in result.stderr


def test_gzip_file_without_reads_is_valid(shared_pool, create_job):
    job = create_job("bowtie2 -x REF/genome --un-gz unpaired.gz -1 {1} -2 {2}")
    job.run_map(shared_pool)
    assert subprocess.check_output(["gzip", "-dc", job.directory / "unpaired.gz"]) == b""


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        (f"{STAR} --outSAMtype BAM SortedByCoordinate", "--sort"),
        (f"{STAR} --outStd SAM --chimSegmentMin 20", "Chimeric.out.junction"),
        ("kraken2 --db REF/kraken --report r --report-minimizer-data {1}", "cannot be merged"),
        ("kraken2 --db REF/kraken --report output {1}", "would overwrite"),
        ("kraken2 --db REF/kraken --report /dev/stderr {1}", "the parts cannot be merged"),
        (f"{HISAT2_FOR_FASTA} -q --summary-file /dev/stdout", "the parts cannot be merged"),
    ],
)
def test_file_without_a_merger_is_refused(shared_pool, create_job, command, expected_text):
    job = create_job(command)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode != 0 and expected_text in result.stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("path", ["/dev/stdout", "-", "/dev/./stdout", "link"])
def test_read_file_on_standard_output_is_refused(shared_pool, tmp_path, index_directory, path):
    (tmp_path / "link").symlink_to("/dev/fd/1")
    command = ["bowtie2", "-x", f"{index_directory}/genome", "--un", path, "-U", "{}"]
    job = MapJob(tmp_path, command, (["@read\nNNNN\n+\nIIII\n"],))
    result = shared_pool.run_command(*job.format_arguments(), cwd=tmp_path, check=False)
    assert result.returncode == 1 and "names a descriptor" in result.stderr, result.stderr


def test_script_finds_no_empty_file_at_the_path_without_the_prefix(shared_pool, create_job):
    job = create_job(f"{STAR} --outSAMtype BAM Unsorted --outReadsUnmapped Fastx")
    job.command[:0] = ["sh", "-ec", '"$@"; cat Unmapped.out.mate1', "sh"]
    result = job.run_map(shared_pool, "--file-prefix=sample.", check=False)
    assert result.returncode == 1 and "Unmapped.out.mate1: No such file" in result.stderr
    assert "with --file-prefix, a script finds merged files only at that prefix" in result.stderr
    # The failed job leaves no file that STAR has opened before its fork point.
    assert not [*job.directory.glob("*Unmapped.out*"), *job.directory.glob("*.bam")]
