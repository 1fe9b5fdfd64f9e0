"""Aligned BAM and CRAM as the input of `flockfork map`."""

import random
import subprocess

import pytest
from map_jobs import MapJob, generate_reads, get_aligner_command, list_job_files
from test_map_bam_input import get_sam_command, run_script

PAIR_COUNT = 15_000
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


def generate_records(genome, pair_count, read_bases):
    """Yields SAM lines. Each hundredth template lacks a mate, and each tenth has a split read."""
    generator = random.Random(1)
    for index in range(pair_count):
        for mate_flag in [64, 128][index % 100 == 0 :]:
            position = generator.randrange(len(genome) - read_bases)
            flags = 1 | mate_flag | generator.choice([0, 16])
            qualities = "".join(generator.choices("#+5?I", k=read_bases))
            fields = f"chr\t{position + 1}\t60\t{read_bases}M\t*\t0\t0\t"
            fields += f"{genome[position : position + read_bases]}\t{qualities}"
            yield f"r{index}\t{flags}\t{fields}\tRG:Z:a\tNM:i:0\tRX:Z:{index}.{mate_flag}\n"
            if index % 10 == 0:
                yield f"r{index}\t{flags | 2048}\t{fields}\tRG:Z:a\n"


def write_alignments(directory, pair_count=PAIR_COUNT, read_bases=100):
    genome = "".join(random.Random(2).choices("ACGT", k=1_000_000))
    (directory / "old.fa").write_text(f">chr\n{genome}\n")
    header = f"@SQ\tSN:chr\tLN:{len(genome)}\n@RG\tID:a\tSM:s\n"
    records = "".join(generate_records(genome, pair_count, read_bases))
    (directory / "old.sam").write_text(header + records)
    script = """samtools sort -o sorted.bam old.sam
        samtools view -o grouped.bam old.sam
        samtools view -T old.fa -O cram,seqs_per_slice=1000 -o sorted.cram sorted.bam
        samtools view -T old.fa -O cram,version=2.1 -o version2.cram sorted.bam
        samtools view -x RG,RX -e 'qname !~ "^r(0|.*00)$"' -o pairs.bam sorted.bam"""
    subprocess.run(["bash", "-ec", script], cwd=directory, check=True)


@pytest.fixture(scope="module")
def alignment_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("alignments")
    write_alignments(directory)
    return directory


def create_job(directory, command, *input_paths):
    job = MapJob(directory, command, ([],))
    job.input_names = [str(path) for path in input_paths]
    return job


def list_reads(sam_path):
    """Returns the name, original bases and retained tags of each primary record."""
    reads = []
    for line in sam_path.read_text().splitlines():
        fields = line.split("\t")
        if line.startswith("@") or int(fields[1]) & 2048:
            continue
        bases = fields[9][::-1].translate(COMPLEMENTS) if int(fields[1]) & 16 else fields[9]
        reads.append((fields[0].split("/")[0], bases, sorted(set(fields[11:]) - {"NM:i:0"})))
    return reads


def assert_reads_are_collated(job, directory, pair_count=PAIR_COUNT):
    reads = list_reads(job.output_path)
    assert sorted(reads) == sorted(list_reads(directory / "old.sam"))
    names = [name for name, _, _ in reads[: -len(range(0, pair_count, 100))]]
    assert names[::2] == names[1::2]


@pytest.mark.parametrize("pair_count, read_bases", [(PAIR_COUNT, 100), (4, 600_000)])
def test_output_depends_only_on_the_records(shared_pool, tmp_path, pair_count, read_bases):
    write_alignments(tmp_path, pair_count, read_bases)
    outputs = set()
    for name, data_path in [
        ("sorted.bam", "direct"),
        ("grouped.bam", "submitter"),
        ("sorted.cram", "submitter"),
        ("version2.cram", "direct"),  # It has no checksums, so each guess of a container fails.
    ]:
        job = create_job(tmp_path, get_sam_command(), name)
        job.run_map(shared_pool, "--input-reference=old.fa", f"--data-path={data_path}")
        outputs.add(job.output_path.read_bytes())
    assert len(outputs) == 1
    assert_reads_are_collated(job, tmp_path, pair_count)


def test_lanes_supply_both_mates(shared_pool, tmp_path, alignment_directory):
    path = alignment_directory / "pairs.bam"
    job = create_job(tmp_path, ["paste", "{1}", "{2}"], *[f"{path},{path}"] * 2)
    job.run_map(shared_pool)
    run_script(job, f"samtools sort -n {path} | samtools fastq -N -1 first -2 second")
    expected_text = run_script(job, "paste first second | paste - - - - | sed p | sort")
    assert run_script(job, "paste - - - - < output | sort") == expected_text != ""


def test_unaligned_cram_keeps_its_order(shared_pool, tmp_path, alignment_directory):
    job = create_job(tmp_path, ["cat", "{}"], "reads.cram")
    run_script(job, f"samtools sort -n {alignment_directory}/pairs.bam | samtools fastq > reads")
    run_script(job, "samtools import -s reads -o reads.cram")
    job.run_map(shared_pool)
    assert job.output_path.read_text() == (tmp_path / "reads").read_text() != ""


@pytest.fixture(scope="module")
def sample_directory(tmp_path_factory, index_directory):
    """Has the reads of generate_reads, aligned to other contig names. Some lack a mate."""
    directory = tmp_path_factory.mktemp("sample")
    for index, records in enumerate(generate_reads()):
        (directory / f"mate{index + 1}.fq").write_text("".join(records))
    script = rf"""sed 's/^>/>old/' {index_directory}/genome.fa > old.fa
        minimap2 -ax sr -R '@RG\tID:a\tSM:s' old.fa mate1.fq mate2.fq |
            samtools view -u -e '!(qname =~ "17$" && flag.read1)' |
            samtools view -u -e '!(qname =~ "23$" && flag.read2)' |
            samtools sort -o sorted.bam
        samtools view -T old.fa -o sorted.cram sorted.bam"""
    subprocess.run(["bash", "-eo", "pipefail", "-c", script], cwd=directory, check=True)
    return directory


def assert_sample_is_realigned(job, output_name, sample_directory):
    """Every read has one primary record, with its bases and read group, where it was before."""
    reference_path = job.directory / "new.fa"
    view = f"samtools view -F 2304 {'-T new.fa' * reference_path.exists()} {output_name}"
    outputs = [
        run_script(job, command).splitlines()
        for command in [view, f"samtools view -F 2304 {sample_directory}/sorted.bam"]
    ]
    alignments, old_alignments = (
        sorted((row[0].split("/")[0], row[9], row[3], int(row[1]) & 20) for row in rows)
        for rows in ([line.split("\t") for line in lines] for lines in outputs)
    )
    assert alignments == old_alignments and len(alignments) == 2376
    for line in outputs[0]:
        name, flags, contig, *_ = line.split("\t")
        has_mate = not name.split("/")[0].endswith(("17", "23"))
        assert int(flags) & 1 == has_mate and contig.startswith("contig"), line
        assert line.count("\tRG:Z:a") == 1 and "\tff:" not in line, line
        assert has_mate or (int(flags) & ~16 == 0 and "\t*\t0\t0\t" in line), line


@pytest.mark.parametrize(
    "name, input_count, input_name",
    [
        ("bwa", 1, "sorted.cram"),
        ("minimap2", 1, "sorted.bam"),
        ("bwa", 2, "sorted.bam"),
        ("minimap2", 2, "sorted.cram"),
        ("bowtie2", 2, "sorted.bam"),
        ("hisat2", 2, "sorted.bam"),
        ("STAR", 2, "sorted.bam"),
    ],
)
def test_aligner_gets_pairs_and_lone_reads(
    shared_pool, tmp_path, index_directory, sample_directory, name, input_count, input_name
):
    command = get_aligner_command(name, index_directory, is_paired=input_count == 2)
    if name == "bwa":
        command[2:2] = ["-K30000"] + ["-p"] * (input_count == 1)
    job = create_job(tmp_path, command, *[sample_directory / input_name] * input_count)
    job.run_map(shared_pool, f"--input-reference={sample_directory}/old.fa")
    job.read_task_record_counts()
    assert_sample_is_realigned(job, "output", sample_directory)


@pytest.mark.parametrize("is_detached", [False, True])
def test_sample_moves_to_another_reference(
    shared_pool, tmp_path, index_directory, sample_directory, is_detached
):
    command = get_aligner_command("minimap2", index_directory)
    job = create_job(tmp_path, command, sample_directory / "sorted.cram")
    (tmp_path / "new.fa").write_bytes((index_directory / "genome.fa").read_bytes())
    options = [f"--input-reference={sample_directory}/old.fa", "--reference=new.fa"]
    options += ["--sort", "--mark-duplicates", "--output-filter=samtools view -h -F 256"]
    arguments = job.format_arguments(*options, *["--detach"] * is_detached)
    arguments[arguments.index("--output=output")] = "--output=new.cram"
    result = shared_pool.run_command(*arguments, cwd=tmp_path)
    if is_detached:
        shared_pool.run_command("wait", result.stdout.strip())
    assert_sample_is_realigned(job, "new.cram", sample_directory)
    assert "SO:coordinate" in run_script(job, "samtools view -H new.cram")


@pytest.mark.parametrize("removed_names", ["^read5$", "[1-9]$"])
def test_lone_reads_bypass_a_filter_of_pairs(
    shared_pool, tmp_path, sample_directory, removed_names
):
    job = create_job(tmp_path, get_sam_command(), "reads.bam")
    selection = f"""-F 2304 -e '!(qname =~ "{removed_names}" && flag.read1)'"""
    run_script(job, f"samtools view {selection} -o reads.bam {sample_directory}/sorted.bam")
    names = run_script(job, "samtools view reads.bam | cut -f 1").split()
    job.run_map(shared_pool, "--input-filter=fastp --stdin --stdout --interleaved_in -A -b 80")
    lengths = [(name, len(bases)) for name, bases, _ in list_reads(job.output_path)]
    assert sorted(lengths) == sorted((name, [100, 80][names.count(name) - 1]) for name in names)


def test_input_filter_needs_interleaved_lone_reads(shared_pool, tmp_path, sample_directory):
    command = ["minimap2", "-ax", "sr", f"{sample_directory}/old.fa", "{1}", "{2}"]
    job = create_job(tmp_path, command, *[sample_directory / "sorted.bam"] * 2)
    result = job.run_map(shared_pool, "--input-filter=cat", check=False)
    assert "hold only pairs with --input-filter" in result.stderr


@pytest.mark.parametrize(
    "script, input_names, expected_error",
    [
        ("head -c -38 $source/sorted.cram", ["input"], "the CRAM file is truncated"),
        ("cat $source/sorted.bam", ["input", "input"], "has no mate, but {1} and {2}"),
        ("cat $source/sorted.bam", ["input", "reads1"], "the file is sorted by coordinate"),
    ],
)
def test_unusable_input_is_refused(
    shared_pool, tmp_path, alignment_directory, script, input_names, expected_error
):
    job = create_job(tmp_path, ["paste", *["{1}", "{2}"][: len(input_names)]], *input_names)
    run_script(job, f"source={alignment_directory}; {script} > input")
    assert expected_error in job.run_map(shared_pool, check=False).stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("options", [[], ["--input-reference=other.fa"]])
def test_reference_is_never_downloaded(shared_pool, tmp_path, alignment_directory, options):
    job = create_job(tmp_path, ["cat", "{}"], alignment_directory / "sorted.cram")
    (tmp_path / "other.fa").write_text(">other\nACGT\n")
    # htslib treats a path in UR like a URL, and this one has the right reference.
    assert "UR:" in run_script(job, f"samtools view -H {job.input_names[0]}")
    assert "as --input-reference" in job.run_map(shared_pool, *options, check=False).stderr
    job.assert_no_output_remains()


@pytest.mark.parametrize("fault", ["lost host", "corrupt files"])
def test_lost_reads_are_collated_again(create_pool, tmp_path, alignment_directory, fault):
    pool = create_pool(4)
    job = create_job(tmp_path, get_sam_command(), alignment_directory / "sorted.bam")
    job.clone_count = 2
    process = job.start_gated_map(pool, "--allow-split-dependence", "--max-attempts=1")
    job.wait_for_clones_at_gate(process)
    paths = [path for path in list_job_files(pool) if path.stat().st_size > 10_000]
    if fault == "lost host":
        largest_path = max(paths, key=lambda path: path.stat().st_size)
        (host,) = (
            row["host"]
            for row in pool.read_json("hosts")
            if largest_path.is_relative_to(pool.get_data_directory(row["host"]))
        )
        pool.inject_fault(host, "kill")
    else:
        assert len(paths) > 2
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
    job.open_gate()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert_reads_are_collated(job, alignment_directory)
