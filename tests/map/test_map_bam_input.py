"""Unaligned BAM as the input of `flockfork map`."""

import itertools
import random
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


def write_tagged_bam(job, name, records, read_groups=("ID:a\tSM:s",)):
    """Each of `records` has a name, flags, bases and a list of tags."""
    lines = [f"@RG\t{read_group}" for read_group in read_groups]
    for read_name, flags, bases, tags in records:
        fields = [read_name, str(flags), *"*00**00", bases, "I" * len(bases), *tags]
        lines.append("\t".join(fields))
    (job.directory / "reads.sam").write_text("\n".join(lines) + "\n")
    run_script(job, f"samtools view -b -o {name} reads.sam")


def list_tags(read_name, mate_number):
    group_id = "ab"[int(read_name[4:]) % 2]
    return [f"RG:Z:{group_id}", f"RX:Z:{read_name} {mate_number}", "XC:Z:AC", "ts:i:9", "ML:B:C,1"]


def create_tagged_job(directory, command, input_count):
    job = MapJob(directory, command, MATES)
    records = []
    for record in INTERLEAVED[0]:
        header, bases, _, _ = record.split()
        name, mate_number = header[1:].split("/")
        stale_tags = "NM:i:77 MD:Z:77 SA:Z:77 XS:i:77 XA:Z:77 ms:i:77".replace("77", "7777").split()
        tags = list_tags(name, mate_number) + stale_tags
        records.append((name, 77 if mate_number == "1" else 141, bases, tags))
    write_tagged_bam(job, "reads.bam", records, ["ID:a\tSM:s", "ID:b\tSM:s"])
    job.input_names = ["reads.bam"] * input_count
    return job


def run_to_file(pool, job, name, *options, check=True):
    arguments = [word for word in job.format_arguments(*options) if word != "--output=output"]
    arguments.insert(1, f"--output={name}")
    return pool.run_command(*arguments, cwd=job.directory, check=check)


def read_sam(job, name="output"):
    """Returns the @RG lines, and the fields of each record."""
    lines = run_script(job, f"samtools view -h {name}").splitlines()
    records = [line.split("\t") for line in lines if not line.startswith("@")]
    return [line for line in lines if line.startswith("@RG")], records


@pytest.mark.parametrize(
    "name, input_count, output_name, options",
    [
        ("minimap2", 2, "out.sam", []),
        ("minimap2", 1, "out.sam.gz", []),
        ("minimap2", 2, "out.bam", ["--sort"]),
        ("bwa", 2, "out.bam", []),
        ("bwa", 1, "out.sam", []),  # The records have neither mate flags nor suffixes.
        ("bowtie2", 1, "out.sam", []),
        ("hisat2", 2, "out.sam", []),
        ("STAR", 2, "out.sam", []),
    ],
)
def test_records_keep_the_tags_of_their_reads(
    shared_pool, tmp_path, index_directory, name, input_count, output_name, options
):
    command = get_aligner_command(name, index_directory, is_paired=input_count == 2)
    job = create_tagged_job(tmp_path, command, input_count)
    run_to_file(shared_pool, job, output_name, *options)
    read_groups, records = read_sam(job, output_name)
    assert read_groups == ["@RG\tID:a\tSM:s", "@RG\tID:b\tSM:s"]
    assert len(records) >= len(INTERLEAVED[0])
    for fields in records:
        read_name, bases = fields[0].split("/")[0], fields[9]
        if int(fields[1]) & 16:
            bases = bases[::-1].translate(str.maketrans("ACGT", "TGCA"))
        mate_number = 1 if bases in MATES[0][int(read_name[4:])] else 2
        assert fields[-5:] == list_tags(read_name, mate_number)
        assert not any(tag.endswith(":7777") for tag in fields[11:])


@pytest.mark.parametrize(
    "options, arguments", [(["--read-group=@RG\\tID:new"], []), ([], ["-R", "@RG\\tID:new"])]
)
def test_other_read_groups_replace_those_of_the_input(
    shared_pool, tmp_path, index_directory, options, arguments
):
    command = get_aligner_command("minimap2", index_directory) + arguments
    job = create_tagged_job(tmp_path, command, input_count=1)
    job.run_map(shared_pool, *options)
    read_groups, records = read_sam(job)
    assert read_groups == ["@RG\tID:new"] and records
    for fields in records:
        assert [tag for tag in fields if tag.startswith("RG:")] == ["RG:Z:new"]
        assert "XC:Z:AC" in fields


@pytest.mark.parametrize("arguments, has_all_bases", [([], False), (["-y"], False), (["-Y"], True)])
def test_base_modifications_need_all_bases(shared_pool, tmp_path, arguments, has_all_bases):
    genome = "".join(random.Random(1).choices("ACGT", k=50_000))
    (tmp_path / "genome.fa").write_text(f">chr\n{genome}\n")
    job = MapJob(tmp_path, ["minimap2", "-ax", "map-ont", *arguments, "genome.fa", "{}"], ([],))
    tags = ["MM:Z:C+m?,0,1;", "ML:B:C,250,3", "MN:i:5000", "qs:f:12.5"]
    write_tagged_bam(job, "reads1", [("chimera", 4, genome[40_000:43_000] + genome[:2000], tags)])
    job.run_map(shared_pool)
    _, (primary, supplementary) = read_sam(job)
    assert [tag for tag in primary if tag in tags] == tags
    assert [tag for tag in supplementary if tag in tags] == (tags if has_all_bases else tags[3:])


def get_sam_command(name="substr($1, 2)", tags=""):
    script = f"""NR % 4 == 1 {{ name = {name} }}
NR % 4 == 2 {{ print name "\\t4\\t*\\t0\\t0\\t*\\t*\\t0\\t0\\t" $0 "\\t*{tags}" }}"""
    return ["awk", script, "{}"]


def test_lanes_can_repeat_a_name_and_the_program_can_replace_a_tag(shared_pool, tmp_path):
    job = MapJob(tmp_path, get_sam_command(tags="\\tBC:Z:new"), (["@r\tRX:Z:0\nAC\n+\nII\n"],))
    for number in "12":
        write_tagged_bam(job, number, [("r", 4, "AC", ["BC:Z:old", f"RX:Z:{number}"])])
    job.input_names = ["1,reads1,2"]
    job.run_map(shared_pool, "--tag-conflict=program")
    tags = [line.split("\t")[11:] for line in job.read_output_lines()]
    assert tags == [["BC:Z:new", "RX:Z:1"], ["BC:Z:new"], ["BC:Z:new", "RX:Z:2"]]


@pytest.mark.parametrize("command", ["cat {}", "minimap2 -x sr REF/genome.mmi {}"])
def test_output_other_than_sam_needs_an_input_without_tags(
    shared_pool, tmp_path, index_directory, command
):
    command = command.replace("REF", str(index_directory))
    job = create_tagged_job(tmp_path, command.split(), input_count=1)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "`samtools fastq -T ML,RG,RX,XC,ts`" in result.stderr
    job.assert_no_output_remains()
    # The remaining tags describe an earlier alignment, which no output keeps.
    run_script(job, "samtools view -b -x ML,RG,RX,XC,ts -o untagged.bam reads.bam")
    job.input_names = ["untagged.bam"]
    job.run_map(shared_pool)
    expected_text = run_script(job, "samtools fastq reads.bam | " + command.format("-"))
    assert job.output_path.read_text() == expected_text != ""


def test_empty_output_loses_tags_only_with_collected_files(shared_pool, tmp_path):
    job = create_tagged_job(tmp_path, ["sed", "-n", "w reads.fq", "{}"], input_count=1)
    options = ["--allow-split-dependence", "--collect-directory=parts"]
    result = job.run_map(shared_pool, *options, check=False)
    assert result.returncode == 1 and "`samtools fastq -T ML,RG,RX,XC,ts`" in result.stderr
    job.command = ["sed", "d", "{}"]
    job.run_map(shared_pool, "--allow-split-dependence")
    assert job.output_path.read_text() == ""


def test_job_that_would_lose_tags_is_refused(shared_pool, tmp_path, index_directory):
    job = create_tagged_job(tmp_path, get_sam_command(name='"renamed"'), input_count=1)
    assert "which matches no read" in job.run_map(shared_pool, check=False).stderr
    job.command = ["STAR", "--genomeDir", str(index_directory / "star"), "--readFilesIn", "{}"]
    assert "use --outStd SAM" in job.run_map(shared_pool, check=False).stderr
    write_tagged_bam(job, "reads.bam", [("r", 4, "ACGT", [])])  # Only the header has a read group.
    assert "STAR writes alignments to" in job.run_map(shared_pool, check=False).stderr
    job.assert_no_output_remains()


def test_lanes_need_distinct_ids_for_different_read_groups(shared_pool, tmp_path, index_directory):
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory), ([],))
    for sample in "12":
        write_tagged_bam(job, sample, [("r", 4, "ACGT", ["RG:Z:a"])], [f"ID:a\tSM:{sample}"])
    job.input_names = ["1,2"]
    assert "different read groups with ID:a" in job.run_map(shared_pool, check=False).stderr
    job.input_names = ["1,1"]
    job.run_map(shared_pool)
    assert read_sam(job)[0] == ["@RG\tID:a\tSM:1"]


def test_records_keep_read_groups_that_the_programs_header_repeats(
    shared_pool, tmp_path, index_directory
):
    command = get_aligner_command("bwa", index_directory, is_paired=True)
    job = create_tagged_job(tmp_path, [*command[:2], "-H", "groups.txt", *command[2:]], 2)
    lines = ["@RG\tID:a\tSM:s", "@RG\tID:b\tSM:corrected"]
    (tmp_path / "groups.txt").write_text(lines[0] + "\n")
    assert "not that of the tag RG:Z:b" in job.run_map(shared_pool, check=False).stderr
    (tmp_path / "groups.txt").write_text("\n".join(lines) + "\n")
    job.run_map(shared_pool)
    read_groups, records = read_sam(job)
    assert read_groups == lines and len(records) >= len(INTERLEAVED[0])
    assert all(list_tags(fields[0], 1)[0] in fields for fields in records)


def test_tags_that_only_share_a_name_with_an_aligners_are_kept(
    shared_pool, tmp_path, index_directory
):
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory, False), MATES[:1])
    kept_tags = ["dt:Z:NNAN", "XA:Z:XM-XC", "XN:i:1", "ZS:i:5"]
    stale_tags = ["dt:Z:SQ", "XA:Z:chr1,+5,4M,0;", "XN:i:1", "XO:i:0", "ZS:i:5", "YT:Z:UU"]
    write_tagged_bam(job, "reads1", [("a", 4, "ACGT", kept_tags), ("b", 4, "ACGT", stale_tags)])
    job.run_map(shared_pool)
    assert [fields[11:] for fields in read_sam(job)[1]] == [["rl:i:0", *kept_tags], ["rl:i:0"]]


@pytest.mark.parametrize(
    "name, options",
    [
        ("bowtie2", "--no-unal --un-conc unaligned.fq"),
        ("hisat2", "--al-conc aligned.fq"),
        ("kraken2", "--output reads.kraken --classified-out classified#.fq"),
        ("STAR", "--outReadsUnmapped Fastx"),
    ],
)
def test_merged_file_of_reads_needs_an_input_without_tags(
    shared_pool, tmp_path, index_directory, name, options
):
    command = get_aligner_command(name, index_directory, is_paired=True) + options.split()
    job = create_tagged_job(tmp_path, command, input_count=2)
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "tags of" in result.stderr, result.stderr
    job.assert_no_output_remains()
    if name != "STAR":  # Its files are refused for every BAM input.
        run_script(job, "samtools view -b -x ML,RG,RX,XC,ts -o untagged.bam reads.bam")
        job.input_names = ["untagged.bam"] * 2
        job.run_map(shared_pool)


def test_conflicting_tags_need_a_choice(shared_pool, tmp_path):
    program_tags = ["tp:A:P", "zq:i:1", "zz:Z:equal"]
    command = get_sam_command(tags="".join(f"\\t{tag}" for tag in program_tags))
    job = MapJob(tmp_path, command, MATES[:1])
    input_tags = ["tp:B:c,1,2", "zq:i:12", "zz:Z:equal", "RX:Z:AC"]
    write_tagged_bam(job, "reads1", [("a", 4, "AC", input_tags)], read_groups=())
    error = job.run_map(shared_pool, check=False).stderr
    assert "cannot keep tp:B and zq:i of the BAM input" in error and "--tag-conflict" in error
    job.assert_no_output_remains()
    for choice, expected_tags in (("input", input_tags), ("program", [*program_tags, "RX:Z:AC"])):
        job.run_map(shared_pool, f"--tag-conflict={choice}")
        (line,) = job.read_output_lines()
        assert sorted(line.split("\t")[11:]) == sorted(expected_tags)


@pytest.mark.parametrize(
    "fields, options, expected_error",
    [
        ("3000000000 60 2M * 0 0", [], "position of the read a is 3000000000"),
        ("1 60 2M = 3000000000 0", ["--sort"], "mate's position of the read a is 3000000000"),
        ("1 60 2M = 1 -3000000000", [], "template length of the read a is -3000000000"),
    ],
)
def test_value_beyond_the_limit_of_bam_is_named(
    shared_pool, tmp_path, fields, options, expected_error
):
    text = f"@SQ SN:c LN:3000000009\\na 1 c {fields} AC II".replace(" ", "\\t")
    job = MapJob(tmp_path, ["awk", f'END {{ print "{text}" }}', "{}"], (MATES[0][:1],))
    assert expected_error in run_to_file(shared_pool, job, "out.bam", *options, check=False).stderr
    run_to_file(shared_pool, job, "out.sam", "--flagstat=counts")
