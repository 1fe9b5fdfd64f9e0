"""`flockfork map --sort`, compared with `samtools sort` and `samtools index`."""

import fcntl
import functools
import gzip
import os
import random
import subprocess
import termios

import map_jobs
import pytest
import zstandard
from local_pool import wait_until
from map_jobs import CLONE_COUNT, MapJob, get_aligner_command, list_job_files

ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
REFERENCE_LENGTH = 3_000_000
REGIONS = ["a", "b:1-1", "b:500000-500000", "b:16384-16385", "a:700000-900000", "b:2900000", "*"]
# Writes the SAM record that each read's header describes, with a tag of padding_bytes.
ALIGNER_SCRIPT = r"""BEGIN {
    OFS = "\t"
    print "@HD\tVN:1.5\tSO:unsorted\tGO:query"
    print "@SQ\tSN:b\tLN:" reference_length "\n@SQ\tSN:empty\tLN:9\n@SQ\tSN:a\tLN:" reference_length
    for (padding = "x"; length(padding) < padding_bytes;) padding = padding padding
}
/^>/ { print substr($1, 2), $2, $3, $4, 0, $5, "*", 0, 0, "*", "*", "XP:Z:" padding }"""


def run_samtools(*arguments, input_bytes=None):
    result = subprocess.run(["samtools", *arguments], input=input_bytes, capture_output=True)
    assert (result.returncode, result.stderr) == (0, b"")
    return result.stdout


def create_job(directory, read_count=30_000, padding_bytes=512, reference_length=REFERENCE_LENGTH):
    """A third of the reads is unmapped, and a third is at one position."""
    generator = random.Random(4)
    records = []
    for index in range(read_count):
        flag = generator.choice([0, 16, 4])
        position = generator.randint(1, reference_length - 50_000)
        cigar = "*" if flag == 4 else generator.choice(["100M", "50M40000N50M"])
        location = f"{generator.choice('ab')} {position}"
        fields = generator.choice(
            ["4 * 0 *", f"{flag} b 500000 {cigar}", f"{flag} {location} {cigar}"]
        )
        records.append(f">read{index}-{generator.getrandbits(64):x} {fields}\nACGT\n")
    variables = ["-v", f"padding_bytes={padding_bytes}", "-v", f"{reference_length=}"]
    return MapJob(directory, ["awk", *variables, ALIGNER_SCRIPT, "{}"], (records,))


def start_sort(pool, job, *options, temporary_directory="temporary"):
    job.output_path = job.directory / "out.bam"
    arguments = job.format_arguments("--sort", *options)
    arguments[arguments.index("--output=output")] = "--output=out.bam"
    (job.directory / "temporary").mkdir(exist_ok=True)
    environment = pool.environment | {"TMPDIR": str(job.directory / temporary_directory)}
    return pool.start_command(*arguments, cwd=job.directory, env=environment)


def wait_for_exit(process, expected_status=0):
    _, stderr = process.communicate(timeout=180)
    assert process.returncode == expected_status, stderr
    return stderr


def assert_equals_samtools(job, regions=REGIONS, index_format="bai"):
    expected_path = job.directory / "expected.bam"
    text = "".join(line + "\n" for line in job.run_standalone())
    run_samtools("sort", "--no-PG", "-o", expected_path, input_bytes=text.encode())
    run_samtools("index", f"-{index_format[0]}", expected_path)
    content, expected_content = job.output_path.read_bytes(), expected_path.read_bytes()
    is_content_equal = gzip.decompress(content) == gzip.decompress(expected_content)
    assert is_content_equal
    assert len(content) <= 1.02 * len(expected_content)
    run_samtools("quickcheck", job.output_path)
    assert [path.suffix for path in job.directory.glob("out.bam.*")] == [f".{index_format}"]
    assert run_samtools("idxstats", job.output_path) == run_samtools("idxstats", expected_path)
    for region in regions:
        results = {run_samtools("view", path, region) for path in (job.output_path, expected_path)}
        assert len(results) == 1, region
    index_path = job.directory / f"out.bam.{index_format}"
    decode_index = gzip.decompress if index_format == "csi" else bytes
    index = decode_index(index_path.read_bytes())
    run_samtools("index", f"-{index_format[0]}", job.output_path)
    assert index == decode_index(index_path.read_bytes())
    assert not list((job.directory / "temporary").iterdir())


def sort_with_fault_in_merge(pool, job, inject_fault, *options, is_vouched=True):
    """Calls `inject_fault` while the first ranges wait in a FIFO, and returns the process.

    Unless a profile vouches for the command, the merge has finished by then.
    """
    if is_vouched:
        profile = '[awk]\nprocess = "*awk"\noptions = ["-v *"]\nvouched_commands = ["* {1}"]'
        (job.directory / "vouched.toml").write_text(profile)
        options += ("--profile=vouched.toml",)
    fifo_path = job.directory / "out.bam"
    os.mkfifo(fifo_path)
    with open(os.open(fifo_path, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as fifo:
        # The command enlarges the FIFO to 1 MiB, which would hold the whole output.
        fcntl.fcntl(fifo, fcntl.F_SETPIPE_SZ, 1 << 20)
        filler_bytes = fifo_path.write_bytes(bytes(960 << 10))
        process = start_sort(pool, job, *options)

        def has_more_than_header():
            assert process.poll() is None, process.communicate()
            unread_bytes = int.from_bytes(fcntl.ioctl(fifo, termios.FIONREAD, bytes(4)), "little")
            return unread_bytes >= filler_bytes + 1000

        wait_until(has_more_than_header, timeout_seconds=180)
        inject_fault()
        os.set_blocking(fifo.fileno(), True)
        content = fifo.readall()[filler_bytes:]
    fifo_path.unlink()
    fifo_path.write_bytes(content)
    os.utime(fifo_path, (0, 0))  # This copy must not be newer than the index.
    return process


@pytest.mark.parametrize("name", ["minimap2", "bowtie2", "STAR"])
def test_aligner_output_equals_samtools_sort(shared_pool, tmp_path, index_directory, name):
    command = get_aligner_command(name, index_directory, is_paired=True)
    job = MapJob(tmp_path, command, map_jobs.generate_reads())
    wait_for_exit(start_sort(shared_pool, job))
    assert_equals_samtools(job, ["contig7|kraken:taxid|3:100-200", "*"])


def test_ties_keep_input_order_for_any_clone_count(shared_pool, tmp_path):
    job = create_job(tmp_path)
    contents = set()
    for clone_count in (1, CLONE_COUNT):
        job.clone_count = clone_count
        wait_for_exit(start_sort(shared_pool, job))
        contents.add(job.output_path.read_bytes())
    assert len(contents) == 1
    assert job.read_report()["sort"]["range_count"] >= 8
    assert_equals_samtools(job)


def read_standard_output(pool, job, *options):
    """Runs the job with `--output -` into a pipe."""
    arguments = job.format_arguments(*options)
    arguments[arguments.index("--output=output")] = "--output=-"
    result = subprocess.run(
        [pool.flockfork_path, *arguments],
        cwd=job.directory,
        env=pool.environment,
        capture_output=True,
        timeout=180,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


@pytest.mark.parametrize("read_count", [0, 15_000])
def test_sorted_standard_output_has_no_index(shared_pool, tmp_path, read_count):
    job = create_job(tmp_path, read_count)
    text = "".join(line + "\n" for line in job.run_standalone()).encode()
    for options in ([], ["--output-format=bam"]):
        content = read_standard_output(shared_pool, job, "--sort", *options)
        expected_content = run_samtools(
            "sort", "--no-PG", "-Obam" if options else "-Osam", input_bytes=text
        )
        decode = gzip.decompress if options else bytes
        is_content_equal = decode(content) == decode(expected_content)
        assert is_content_equal
        assert (job.read_report()["sort"]["range_count"] > 1) == (read_count > 0)
    assert not list(tmp_path.glob("*.bai"))


def test_detached_job_has_the_given_format(shared_pool, tmp_path):
    job = create_job(tmp_path, read_count=15_000)
    text = "".join(line + "\n" for line in job.run_standalone()).encode()
    expected_text = run_samtools("sort", "--no-PG", "-Osam", input_bytes=text)
    for output_format in ("bam", "sam"):
        result = job.run_map(shared_pool, "--detach", "--sort", f"--output-format={output_format}")
        shared_pool.run_command("wait", result.stdout.strip())
        is_text_equal = run_samtools("view", "-h", "--no-PG", job.output_path) == expected_text
        assert is_text_equal
        assert job.output_path.read_bytes().startswith(b"@HD") == (output_format == "sam")
        assert (tmp_path / "output.bai").exists() == (output_format == "bam")


def test_empty_input_has_header_and_index(shared_pool, tmp_path):
    job = create_job(tmp_path, read_count=0)
    wait_for_exit(start_sort(shared_pool, job))
    assert_equals_samtools(job, ["a"])


def test_task_output_above_memory_bound_is_sorted_in_several_runs(shared_pool, tmp_path):
    job = create_job(tmp_path, read_count=80, padding_bytes=1 << 20)
    wait_for_exit(start_sort(shared_pool, job, "--allow-split-dependence"))
    assert job.read_report()["task_count"] == 1
    assert_equals_samtools(job, ["b:500000-500000"])


def test_long_reference_replaces_bai_with_csi(shared_pool, tmp_path):
    job = create_job(tmp_path, read_count=10_000, reference_length=2_000_000_000)
    (tmp_path / "out.bam.bai").write_text("outdated")
    wait_for_exit(start_sort(shared_pool, job))
    assert_equals_samtools(job, [*REGIONS, "a:1500000000-1600000000"], "csi")


@pytest.mark.parametrize(
    ("action", "is_streamed"),
    [("kill", False), ("pause", False), ("kill-daemon", True), ("isolate", True)],
)
def test_runs_of_host_lost_during_merge_are_recomputed(create_pool, tmp_path, action, is_streamed):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    if is_streamed:
        (tmp_path / "reads1").rename(tmp_path / "stored_reads")
        os.mkfifo(tmp_path / "reads1")
    script = "timeout 120 cp stored_reads reads1" if is_streamed else "true"
    with subprocess.Popen(script.split(), cwd=tmp_path):
        process = sort_with_fault_in_merge(pool, job, lambda: pool.inject_fault("host2", action))
    wait_for_exit(process)
    report = job.read_report()
    lost_task_count = sum(row["host"] == "host2" for row in report["slices"])
    assert report["sort"]["recomputed_task_count"] >= lost_task_count > 0
    assert_equals_samtools(job)


def test_partition_between_clone_hosts_only_delays_the_merge(create_pool, tmp_path):
    pool = create_pool(3)
    job = create_job(tmp_path, padding_bytes=2048)
    job.clone_count = 2
    addresses = {row["host"]: row["address"].split(":")[0] for row in pool.read_json("hosts")}

    def separate_clone_hosts():
        for host, other_host in (("host1", "host2"), ("host2", "host1")):
            pool.add_input_rules(host, f"ip saddr {addresses[other_host]} drop")

    wait_for_exit(sort_with_fault_in_merge(pool, job, separate_clone_hosts, "--max-attempts=1"))
    assert job.read_report()["sort"]["recomputed_task_count"] > 0
    assert_equals_samtools(job, ["*"])


def test_merge_needs_no_etcd_quorum(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    kill_quorum = functools.partial(pool.inject_fault, "store0,store1", "kill")
    wait_for_exit(sort_with_fault_in_merge(pool, job, kill_quorum))
    assert job.read_report()["sort"]["recomputed_task_count"] == 0
    assert_equals_samtools(job)


def test_runs_of_restarted_clone_are_recomputed(create_pool, tmp_path):
    """The long reads exceed the bases that one clone can have in unfinished tasks."""
    pool = create_pool(3)
    job = create_job(tmp_path, padding_bytes=2048)
    records = job.mates[0]
    sequence = ("A" * 1023 + "\n") * (28 << 10)
    long_reads = [f">long{index} 4 * 0 *\n{sequence}" for index in range(7)]
    records[-10:-10] = long_reads
    (tmp_path / "reads1").write_bytes(gzip.compress("".join(records).encode(), compresslevel=0))
    job.clone_count = 1

    def kill_host_of_clone():
        (fork,) = pool.read_json("forks")
        members = pool.read_json("inspect", fork["fork_id"])["members"]
        pool.inject_fault(members[-1]["host"], "kill")

    wait_for_exit(sort_with_fault_in_merge(pool, job, kill_host_of_clone))
    report = job.read_report()
    assert report["sort"]["recomputed_task_count"] == report["task_count"]
    assert_equals_samtools(job)


def sort_with_changed_alignments_after_loss(pool, job, is_vouched):
    rule = 'NR == 1 { shift = !system("test -e shift") } $4 > 0 { $4 += shift }'
    job.command[-2] = rule + ALIGNER_SCRIPT

    def inject_fault():
        (job.directory / "shift").mkdir()  # A new regular file would fail the job.
        pool.inject_fault("host2", "kill")

    return sort_with_fault_in_merge(pool, job, inject_fault, is_vouched=is_vouched)


def test_different_alignments_after_loss_fail_the_job(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    process = sort_with_changed_alignments_after_loss(pool, job, is_vouched=True)
    assert "differently when it ran again" in wait_for_exit(process, expected_status=1)
    assert not list(tmp_path.glob("out.bam.*"))


def test_stream_of_random_aligner_survives_loss_of_a_host(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    job.command[-2] = 'NR == 1 && !system("test -e lost") { exit 1 }' + ALIGNER_SCRIPT
    (tmp_path / "awk.toml").write_text('[awk]\nprocess = "*awk"\ndependent_options = ["{1}"]')

    def forbid_further_runs_and_kill_host():
        (tmp_path / "lost").touch()
        pool.inject_fault("host2", "kill")

    options = ("--profile=awk.toml", "--allow-split-dependence")
    inject_fault = forbid_further_runs_and_kill_host
    wait_for_exit(sort_with_fault_in_merge(pool, job, inject_fault, *options, is_vouched=False))
    (tmp_path / "lost").unlink()
    assert_equals_samtools(job)


@pytest.mark.parametrize("options", [[], ["--allow-split-dependence"]])
def test_stream_of_unknown_random_program_survives_loss_of_a_host(create_pool, tmp_path, options):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    rule = """NR == 1 { "od -An -N2 -tu2 /dev/urandom" | getline seed }
        $4 > 0 { $4 = 1 + ($4 + seed) % 500000 }"""
    job.command[-2] = rule + ALIGNER_SCRIPT

    def kill_host():
        pool.inject_fault("host2", "kill")

    wait_for_exit(sort_with_fault_in_merge(pool, job, kill_host, *options, is_vouched=False))
    names = [line.split()[0] for line in run_samtools("view", job.output_path).splitlines()]
    assert len(names) == len(set(names)) == len(job.mates[0])


def test_stream_survives_loss_of_a_host_if_the_sample_shows_no_variation(create_pool, tmp_path):
    pool = create_pool(CLONE_COUNT + 1)
    job = create_job(tmp_path, padding_bytes=2048)
    wait_for_exit(sort_with_changed_alignments_after_loss(pool, job, is_vouched=False))
    (tmp_path / "shift").rmdir()
    assert_equals_samtools(job)


def decompress_blocks(content):
    """Yields the content of each zstd frame of a job file, and skips its block tables."""
    while ZSTD_MAGIC in content:
        decompressor = zstandard.ZstdDecompressor().decompressobj()
        yield decompressor.decompress(content[content.index(ZSTD_MAGIC) :])
        content = decompressor.unused_data


def open_run_file(pool, read_name="read0-"):
    """Returns a descriptor of the job file whose run has `read_name`, or None."""
    paths = [path for path in list_job_files(pool) if path.stat().st_size > 0]
    run_paths = [path for path in paths if ZSTD_MAGIC in path.read_bytes()]
    if len(run_paths) < 4:
        return None
    for path in run_paths:
        if any(read_name.encode() in block for block in decompress_blocks(path.read_bytes())):
            return os.open(path, os.O_RDWR)
    return None


def sort_with_corrupt_run(pool, job, corrupt_run_file, *options):
    """Calls `corrupt_run_file` with the first run's frame offset, before the input has ended."""
    job.clone_count = 1
    input_path = job.directory / "reads1"
    input_path.unlink()
    os.mkfifo(input_path)
    process = start_sort(pool, job, "--allow-split-dependence", *options)
    with input_path.open("w") as stream:
        print(*job.mates[0], sep="", file=stream, flush=True)
        fd = wait_until(lambda: open_run_file(pool), timeout_seconds=180)
        corrupt_run_file(fd, os.pread(fd, 100_000, 0).index(ZSTD_MAGIC))
        os.close(fd)
    wait_for_exit(process)
    assert job.read_report()["sort"]["recomputed_task_count"] > 0


@pytest.mark.parametrize("part", ["table", "frame"])
def test_corrupt_run_is_recomputed(create_pool, tmp_path, part):
    def overwrite_part(fd, frame_offset):
        if part == "table":
            os.pwrite(fd, bytes(frame_offset), 0)
        else:
            os.pwrite(fd, bytes([os.pread(fd, 1, frame_offset + 99)[0] ^ 1]), frame_offset + 99)

    job = create_job(tmp_path)
    sort_with_corrupt_run(create_pool(2), job, overwrite_part)
    assert_equals_samtools(job, ["*"])


def test_output_file_is_written_again_after_different_alignments(create_pool, tmp_path):
    def change_alignments_and_corrupt_last_block(fd, frame_offset):
        (tmp_path / "shift").mkdir()  # A new regular file would fail the job.
        # Only a late range reads the last frame of the first run.
        os.pwrite(fd, bytes(8), os.fstat(fd).st_size - 8)

    job = create_job(tmp_path, padding_bytes=2048)
    # Only the first task is affected, which has finished before the change.
    rule = f'/^>read0-/ && !system("test -e {tmp_path}/shift") {{ $0 = $1 " 0 b 1 9M" }}'
    job.command[-2] = rule + ALIGNER_SCRIPT
    sort_with_corrupt_run(create_pool(2), job, change_alignments_and_corrupt_last_block)
    assert_equals_samtools(job, ["b:1-1"])


def test_record_that_cannot_be_indexed_leaves_no_file(shared_pool, tmp_path):
    job = MapJob(tmp_path, create_job(tmp_path, 0).command, ([">read 0 a 900000000 4M\nACGT\n"],))
    stderr = wait_for_exit(start_sort(shared_pool, job), expected_status=1)
    assert "cannot index the record at a:900000000" in stderr
    job.assert_no_output_remains()


def test_job_without_input_leaves_the_hosts_to_its_producer(create_pool, tmp_path):
    pool = create_pool(2)
    job = create_job(tmp_path, read_count=100)
    job.command = ["sh", "-c", 'touch started; exec "$@"', "sh", *job.command]
    job.clone_count = 1
    (tmp_path / "reads1").rename(tmp_path / "stored_reads")
    os.mkfifo(tmp_path / "reads1")
    process = start_sort(pool, job)
    with (tmp_path / "reads1").open("w") as stream:
        wait_until((tmp_path / "started").exists)
        # The second run starts after the sorted job has had the time to fork.
        for _ in range(2):
            arguments = ("map", "--clones=1", "--input=stored_reads", "--fork-timeout-ms=60000")
            result = pool.run_command(*arguments, "--output=-", "--", "cat", "{}", cwd=tmp_path)
        assert len(pool.read_json("forks")) == 2
        stream.write(result.stdout)
    wait_for_exit(process)
    assert_equals_samtools(job, ["*"])


@pytest.mark.parametrize(
    "output_name, options, expected_error",
    [
        ("out.sam.gz", ["--sort"], "names a BGZF file"),
        ("out.zst", ["--sort"], "names a zstd file"),
        ("out.zst", ["--output-format=bam"], "names a zstd file"),
        ("out.sam", ["--output-format=bam"], "contradicts the extension"),
        ("out.bam", ["--output-format=sam"], "contradicts the extension"),
        ("out", ["--output-format=cram"], "needs --reference"),
    ],
)
def test_unusable_format_is_refused(shared_pool, tmp_path, output_name, options, expected_error):
    job = create_job(tmp_path, read_count=1)
    job.output_path = tmp_path / output_name
    arguments = job.format_arguments(*options)
    arguments[arguments.index("--output=output")] = f"--output={output_name}"
    result = shared_pool.run_command(*arguments, cwd=tmp_path, check=False)
    assert result.returncode == 1 and expected_error in result.stderr
    job.assert_no_output_remains()
