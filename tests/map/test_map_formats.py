"""BAM and BGZF output and read groups of `flockfork map`, checked with samtools and bgzip."""

import gzip
import random
import subprocess
import sys

import map_jobs
import pytest
from map_jobs import get_aligner_command

MATES = map_jobs.generate_reads()
END_MARKER = bytes.fromhex("1f8b08040000000000ff0600424302001b0003000000000000000000")


class MapJob(map_jobs.MapJob):
    """A job that writes to output_path under any name."""

    def format_arguments(self, *options):
        arguments = super().format_arguments(*options)
        arguments[arguments.index("--output=output")] = f"--output={self.output_path.name}"
        return arguments


def run_tool(*arguments, input_bytes=None):
    return subprocess.run(arguments, input=input_bytes, check=True, stdout=subprocess.PIPE).stdout


def run_map(pool, job, output_name, *options, check=True):
    job.output_path = job.directory / output_name
    return job.run_map(pool, *options, check=check)


def decode_output_lines(job):
    if job.output_path.suffix == ".sam":
        return job.read_output_lines()
    content = job.output_path.read_bytes()
    assert content.index(END_MARKER) == len(content) - len(END_MARKER)
    run_tool("bgzip", "--reindex", job.output_path)
    if job.output_path.suffix == ".gz":
        return gzip.decompress(content).decode().splitlines()
    run_tool("samtools", "quickcheck", job.output_path)
    return run_tool("samtools", "view", "-h", "--no-PG", job.output_path).decode().splitlines()


def convert_to_bam(lines):
    text = "".join(line + "\n" for line in lines)
    return run_tool("samtools", "view", "-b", "--no-PG", input_bytes=text.encode())


def assert_bam_equals_standalone_run(job):
    expected_lines = job.run_standalone()
    assert len(decode_output_lines(job)) == len(expected_lines)
    expected_bytes = gzip.decompress(convert_to_bam(expected_lines))
    assert gzip.decompress(job.output_path.read_bytes()) == expected_bytes


@pytest.mark.parametrize("mates", [MATES, ([], [])], ids=["reads", "empty"])
@pytest.mark.parametrize("name", ["minimap2", "bowtie2", "STAR"])
def test_bam_equals_converted_standalone_run(shared_pool, tmp_path, index_directory, name, mates):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory, is_paired=True), mates)
    run_map(shared_pool, job, "out.bam")
    assert_bam_equals_standalone_run(job)


def test_bam_is_complete_after_host_is_killed(create_pool, tmp_path, index_directory):
    pool = create_pool(map_jobs.CLONE_COUNT + 1)
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory, is_paired=True), MATES)
    job.output_path = tmp_path / "out.bam"
    process = job.start_gated_map(pool)
    job.wait_for_clones_at_gate(process)
    pool.inject_fault("host2", "kill")
    job.open_gate()
    _, stderr = process.communicate(timeout=120)
    assert process.returncode == 0, stderr
    assert_bam_equals_standalone_run(job)


def test_bam_is_at_most_two_percent_larger(shared_pool, tmp_path, index_directory):
    generator = random.Random(3)
    records = []
    for index, record in enumerate(MATES[0] * 25):
        quality = "".join(generator.choices("F:,", weights=[8, 2, 1], k=map_jobs.READ_LENGTH))
        records.append(f"@read{index}\n{record.split()[1]}\n+\n{quality}\n")
    job = MapJob(tmp_path, get_aligner_command("minimap2", index_directory), (records,))
    run_map(shared_pool, job, "out.bam")
    assert job.output_path.stat().st_size <= 1.02 * len(convert_to_bam(job.run_standalone()))


@pytest.mark.parametrize("name", ["minimap2", "bowtie2", "kraken2"])
def test_bgzf_equals_standalone_run(shared_pool, tmp_path, index_directory, name):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory), MATES[:1])
    run_map(shared_pool, job, "out.gz")
    assert decode_output_lines(job) == job.run_standalone()


def test_bgzf_contains_output_of_wrapper_script(shared_pool, tmp_path):
    command = ["sh", "-c", 'echo first; cat "$1"; echo last', "sh", "{}"]
    job = MapJob(tmp_path, command, MATES[:1])
    run_map(shared_pool, job, "out.gz")
    assert decode_output_lines(job) == job.run_standalone()


def test_gzip_output_of_program_is_not_compressed_again(shared_pool, tmp_path):
    script = (
        "import gzip, sys; sys.stdout.buffer.write(gzip.compress(open(sys.argv[1], 'rb').read()))"
    )
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], MATES[:1])
    run_map(shared_pool, job, "out.gz", "--header-lines=0")
    assert gzip.decompress(job.output_path.read_bytes()).decode() == "".join(MATES[0])


@pytest.mark.parametrize("output_name", ["out.sam", "out.gz", "out.bam"])
def test_lanes_with_equal_names_get_their_own_read_group(
    shared_pool, tmp_path, index_directory, output_name
):
    command = get_aligner_command("minimap2", index_directory, is_paired=True)
    job = MapJob(tmp_path, [command[0], "-R", r"@RG\tID:old", *command[1:]], MATES)
    lines = job.run_standalone()
    if output_name == "out.bam":
        bam_bytes = convert_to_bam(lines)  # BAM keeps no trailing zeros of a float.
        lines = run_tool("samtools", "view", input_bytes=bam_bytes).decode().splitlines()
    (tmp_path / "empty").touch()
    job.input_names = [f"{name},empty,{name}" for name in job.input_names]
    run_map(shared_pool, job, output_name, *(rf"--read-group=@RG\tID:{name}" for name in "abc"))
    output_lines = decode_output_lines(job)
    assert [line for line in output_lines if line.startswith(("@RG", "read"))] == [
        *(f"@RG\tID:{name}" for name in "abc"),
        *(line.replace(":old", f":{name}") for name in "ac" for line in lines if line[0] != "@"),
    ]


def test_read_group_equals_that_of_bwa(shared_pool, tmp_path, index_directory):
    read_group = r"@RG\tID:a\tSM:sample 1"
    job = MapJob(tmp_path, get_aligner_command("bwa", index_directory, is_paired=True), MATES)

    def read_fields():
        return [sorted(line.split("\t")) for line in decode_output_lines(job) if "@PG" not in line]

    run_map(shared_pool, job, "out.bam", f"--read-group={read_group}")
    fields = read_fields()
    job.command[2:2] = ["-R", read_group]
    run_map(shared_pool, job, "out.sam")
    assert fields == read_fields()


def test_jobs_of_resident_parent_have_their_own_format(shared_pool, tmp_path, index_directory):
    job = MapJob(tmp_path, get_aligner_command("bowtie2", index_directory), MATES[:1])
    records = [line for line in job.run_standalone() if line[0] != "@"]
    parent = shared_pool.start_command("serve", "formats", "--", *job.command, cwd=tmp_path)
    assert parent.stdout.readline() == "ready\n", parent.communicate()
    job.command = []
    for name in ("out.bam", "out.gz"):
        run_map(shared_pool, job, name, "--parent=formats", rf"--read-group=@RG\tID:{name}")
        lines = [line for line in decode_output_lines(job) if line.startswith(("@RG", "read"))]
        assert lines == [f"@RG\tID:{name}", *(f"{record}\tRG:Z:{name}" for record in records)]
    parent.terminate()
    parent.communicate(timeout=120)


def test_program_can_use_htslib_itself(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["samtools", "import", "-0", "{}"], MATES[:1])
    run_map(shared_pool, job, "out.bam")
    expected_bytes = gzip.decompress(convert_to_bam(job.run_standalone()))
    assert gzip.decompress(job.output_path.read_bytes()) == expected_bytes


def test_crash_inside_a_record_is_reported_as_a_crash(shared_pool, tmp_path):
    script = (
        "import os, sys, time; open(sys.argv[1]).read(); os.write(1, b'read');"
        "os.close(1); time.sleep(0.2); os.abort()"
    )
    job = MapJob(tmp_path, [sys.executable, "-c", script, "{}"], MATES[:1])
    result = run_map(shared_pool, job, "out.bam", "--allow-split-dependence", check=False)
    assert "signal 6" in result.stderr and "not SAM" not in result.stderr


@pytest.mark.parametrize(
    "name, program_options, arguments, expected_error",
    [
        ("kraken2", [], ["out.bam"], "not SAM"),
        ("kraken2", [], ["out.sam", r"--read-group=@RG\tID:a"], "not SAM"),
        ("bowtie2", ["--no-sq"], ["out.bam"], "needs an @SQ header line"),
        ("bowtie2", [], ["out.cram"], "needs --reference"),
        ("kraken2", [], ["out.txt", "--flagstat=counts"], "not SAM"),
        ("bowtie2", [], ["out.bam", *[r"--read-group=@RG\tID:a"] * 2], "once for each lane"),
    ],
)
def test_impossible_output_is_refused(
    shared_pool, tmp_path, index_directory, name, program_options, arguments, expected_error
):
    job = MapJob(tmp_path, get_aligner_command(name, index_directory) + program_options, MATES[:1])
    result = run_map(shared_pool, job, *arguments, check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    job.assert_no_output_remains()


REFERENCE_A, REFERENCE_B = (f"@SQ\tSN:{name}\tLN:9\n" for name in "ab")
RECORD_FIELDS = "\t0\tb\t1\t0\t1M\t*\t0\t0\t*\t*"
OUTPUTS = [["out.sam"], ["out.gz"], ["out.bam"], ["out.bam", "--sort"]]


def create_sam_job(directory, first_header, later_header, wrapper_script='"$@"'):
    """Each task writes its header and a record for each read, or nothing if its header is None."""
    script = f"""import sys
names = open(sys.argv[1]).read().split()[::4]
header = {first_header!r} if "@read0/1" in names else {later_header!r}
if header is not None:
    print(header + "".join(name[1:] + {RECORD_FIELDS!r} + "\\n" for name in names), end="")"""
    command = ["sh", "-c", wrapper_script, "sh", sys.executable, "-c", script, "{}"]
    return MapJob(directory, command, MATES[:1])


@pytest.mark.parametrize(
    "later_header, arguments, expected_error",
    [
        *((REFERENCE_B + "@SQ\tSN:c\tLN:9\n", arguments, "SN:c") for arguments in OUTPUTS),
        (REFERENCE_A + REFERENCE_B + "@RG\tID:x\n", ["out.sam"], "ID:x"),
        *((REFERENCE_B + REFERENCE_A, arguments, "another index") for arguments in OUTPUTS[2:]),
    ],
)
def test_task_with_another_header_fails_job(
    shared_pool, tmp_path, later_header, arguments, expected_error
):
    job = create_sam_job(tmp_path, REFERENCE_A + REFERENCE_B, later_header)
    result = run_map(shared_pool, job, *arguments, "--allow-split-dependence", check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    job.assert_no_output_remains()


def test_sam_output_permits_any_order_of_references(shared_pool, tmp_path):
    job = create_sam_job(tmp_path, REFERENCE_A + REFERENCE_B, REFERENCE_B + REFERENCE_A)
    run_map(shared_pool, job, "out.sam", "--allow-split-dependence")
    assert job.read_output_lines() == job.run_standalone()


@pytest.mark.parametrize("arguments", OUTPUTS)
def test_header_is_kept_if_first_task_writes_nothing(shared_pool, tmp_path, arguments):
    job = create_sam_job(tmp_path, None, REFERENCE_B)
    run_map(shared_pool, job, *arguments, "--allow-split-dependence")
    indexes = range(job.read_task_record_counts()[0], map_jobs.READ_COUNT)
    lines = [line for line in decode_output_lines(job) if not line.startswith("@HD")]
    assert lines == [REFERENCE_B.strip(), *(f"read{index}/1{RECORD_FIELDS}" for index in indexes)]


@pytest.mark.parametrize("arguments", [*OUTPUTS, ["out.sam", r"--read-group=@RG\tID:a"]])
def test_text_before_the_fork_point_appears_once(shared_pool, tmp_path, arguments):
    script = f"printf '{REFERENCE_B}control{RECORD_FIELDS}\nprefix_'; \"$@\""
    job = create_sam_job(tmp_path, "", "", script)
    run_map(shared_pool, job, *arguments, "--allow-split-dependence")
    names, expected_names = (
        [line.split()[0] for line in lines if line[0] != "@"]
        for lines in (decode_output_lines(job), job.run_standalone())
    )
    assert names == expected_names


@pytest.mark.parametrize("wrapper_header", ["", REFERENCE_B])
def test_records_of_wrapper_use_the_header_of_the_output(shared_pool, tmp_path, wrapper_header):
    header = REFERENCE_A + REFERENCE_B
    script = f"\"$@\"; echo '{wrapper_header}last{RECORD_FIELDS}'"
    job = create_sam_job(tmp_path, header, header, script)
    run_map(shared_pool, job, "out.bam", "--allow-split-dependence")
    assert decode_output_lines(job)[-1] == "last" + RECORD_FIELDS
    job.command[2] = script.replace("b", "c")
    result = run_map(shared_pool, job, "other.bam", "--allow-split-dependence", check=False)
    assert result.returncode == 1 and "the output of the wrapper script" in result.stderr
