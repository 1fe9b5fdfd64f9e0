"""CRAM output and --flagstat of `flockfork map`, compared with samtools and read by Picard."""

import gzip
import hashlib
import os
import random
import re
import resource
import socket
import subprocess
import tempfile
from pathlib import Path

import pytest
import test_map_duplicates
from files.file_views import run_view_pool
from local_pool import wait_until
from map_jobs import CLONE_COUNT, list_job_files
from storage.s3_server import format_s3_variables, run_s3_server
from storage.storage_network import StorageNetwork
from test_map_formats import MATES, REFERENCE_A, REFERENCE_B, MapJob, create_sam_job, run_map
from test_map_sort import read_standard_output, run_samtools

# The first one has a file of its own on each host, and a thread for its MD5 sum.
SEQUENCE_LENGTHS = {"long": 4_300_000, "medium": 300_000} | {f"short{n}": 900 for n in range(40)}
REGIONS = ["long", "long:1-1", "long:700000-900000", "long:4299000", "medium:5-999", "short7", "*"]
READ_GROUP = r"--read-group=@RG\tID:x\tSM:s"
COMPLEMENTS = str.maketrans("ACGT", "TGCA")


def write_reference(path, sequences):
    with path.open("w") as file:
        for name, bases in sequences.items():
            file.write(f">{name} comment\n" + re.sub("(.{1,60})", "\\1\n", bases))
    run_samtools("faidx", path)
    return path


def generate_sequences(lengths):
    generator, letters = random.Random(3), b"ACGT" * 64
    return {name: generator.randbytes(n).translate(letters).decode() for name, n in lengths.items()}


def generate_pairs(sequences, pair_count):
    """Some mates are distant, unmapped or chimeric, and most have a mismatch."""
    generator = random.Random(5)
    genome, quality_letters = "".join(sequences.values()).upper(), b"FFFFFF:," * 32
    mates = ([], [])
    for index in range(pair_count):
        positions = [generator.randrange(len(genome) - 400) for _ in range(2)]
        first, second, distant = (
            genome[slice(position, position + 100)]
            for position in (positions[0], positions[0] + 250, positions[1])
        )
        second = generator.choice([second] * 9 + [distant, "A" * 100, second[:50] + distant[:50]])
        first = first[:30] + generator.choice("ACGTN") + first[31:]
        for records, bases in zip(mates, (first, second[::-1].translate(COMPLEMENTS))):
            qualities = generator.randbytes(100).translate(quality_letters).decode()
            records.append(f"@read{index}\n{bases}\n+\n{qualities}\n")
    return mates


@pytest.fixture(scope="module")
def sequences():
    result = generate_sequences(SEQUENCE_LENGTHS)
    result["medium"] = result["medium"][:1000].lower() + "NNRY" + result["medium"][1004:]
    return result


@pytest.fixture(scope="module")
def reference_path(tmp_path_factory, sequences):
    path = write_reference(tmp_path_factory.mktemp("reference") / "genome.fa", sequences)
    subprocess.run(["minimap2", "-xsr", "-d", f"{path}.mmi", path], check=True, capture_output=True)
    return path


def create_job(directory, reference_path, sequences, pair_count=500):
    command = ["minimap2", "-t1", "--MD", "-ax", "sr", f"{reference_path}.mmi", "{1}", "{2}"]
    return MapJob(directory, command, generate_pairs(sequences, pair_count))


def read_records(path, reference_path=None, *regions):
    """CRAM does not keep the order of tags."""
    options = ["-T", reference_path] if reference_path else []
    lines = run_samtools("view", *options, path, *regions).decode().splitlines()
    return [fields[:11] + sorted(fields[11:]) for fields in (line.split("\t") for line in lines)]


def assert_equal_records(records, expected_records):
    for record, expected_record in zip(records, expected_records, strict=True):
        assert record == expected_record


def assert_equals_standalone_run(job, reference_path, is_sorted=True):
    text = "".join(line + "\n" for line in job.run_standalone())
    expected_path = job.directory / "expected.bam"
    run_samtools("sort" if is_sorted else "view", "-o", expected_path, input_bytes=text.encode())
    assert_equal_records(read_records(job.output_path, reference_path), read_records(expected_path))


def assert_flagstat_is_correct(job):
    expected_text = run_samtools("flagstat", job.output_path)
    assert (job.directory / "counts").read_bytes() == expected_text


def read_with_picard(job, reference_path):
    """Returns the records without NM and MD, which Picard does not compute."""
    command = f"""PicardCommandLine SamFormatConverter I={job.output_path} O=picard.sam
        R={reference_path} VALIDATION_STRINGENCY=SILENT TMP_DIR=."""
    result = subprocess.run(command.split(), cwd=job.directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return read_records(job.directory / "picard.sam")


@pytest.mark.parametrize("options", [["--sort"], []], ids=["sorted", "unsorted"])
def test_cram_has_the_records_of_the_bam(shared_pool, tmp_path, reference_path, sequences, options):
    job = create_job(tmp_path, reference_path, sequences, pair_count=40_000 if options else 10_000)
    options = [*options, READ_GROUP, "--flagstat=counts"]
    run_map(shared_pool, job, "out.bam", *options)
    assert_flagstat_is_correct(job)
    run_map(shared_pool, job, "out.cram", f"--reference={reference_path}", *options)
    assert_flagstat_is_correct(job)
    content = job.output_path.read_bytes()
    assert content.startswith(b"CRAM\3\0flockfork\0")
    run_samtools("quickcheck", job.output_path)
    bam_path = tmp_path / "out.bam"
    expected_records = read_records(bam_path)
    assert_equal_records(read_records(job.output_path), expected_records)
    picard_records = read_with_picard(job, reference_path)
    assert_equal_records([row[:11] for row in picard_records], [r[:11] for r in expected_records])

    expected_path = tmp_path / "expected.cram"
    run_samtools("view", "--no-PG", "-CT", reference_path, "-o", expected_path, bam_path)
    paths = (job.output_path, expected_path)
    assert len({run_samtools("view", "-H", "--no-PG", path) for path in paths}) == 1
    index_path = tmp_path / "out.cram.crai"
    assert index_path.exists() == ("--sort" in options)
    if "--sort" not in options:
        return
    assert len(content) <= 1.02 * expected_path.stat().st_size
    assert job.read_report()["sort"]["range_count"] > 1
    run_samtools("index", expected_path)
    for region in REGIONS:
        assert len({run_samtools("view", path, region) for path in paths}) == 1, region
    index = gzip.decompress(index_path.read_bytes())
    run_samtools("index", job.output_path)
    assert index == gzip.decompress(index_path.read_bytes())


def test_sorted_bytes_do_not_depend_on_clones_or_data_path(
    shared_pool, tmp_path, reference_path, sequences
):
    job = create_job(tmp_path, reference_path, sequences, pair_count=15_000)
    contents = set()
    for job.clone_count, data_path in ((1, "submitter"), (CLONE_COUNT, "direct")):
        options = (f"--reference={reference_path}", f"--data-path={data_path}", "--sort")
        run_map(shared_pool, job, "out.cram", *options)
        contents.add((job.output_path.read_bytes(), (tmp_path / "out.cram.crai").read_bytes()))
    assert len(contents) == 1


@pytest.mark.parametrize("options", [["--sort"], []], ids=["sorted", "unsorted"])
def test_cram_on_standard_output(shared_pool, tmp_path, reference_path, sequences, options):
    job = create_job(tmp_path, reference_path, sequences)
    format_options = ("--output-format=cram", f"--reference={reference_path}")
    job.output_path.write_bytes(read_standard_output(shared_pool, job, *format_options, *options))
    assert job.output_path.read_bytes().startswith(b"CRAM")
    assert_equals_standalone_run(job, reference_path, is_sorted=bool(options))
    assert not list(tmp_path.glob("*.crai"))


@pytest.mark.parametrize("names", [("counts", "metrics"), ("metrics", "counts")])
def test_statistics_fifos_can_be_read_in_any_order(shared_pool, tmp_path, names):
    job = test_map_duplicates.create_job(tmp_path, test_map_duplicates.generate_reads(200, ""))
    for name in names:
        os.mkfifo(tmp_path / name)
    options = ("--sort", "--mark-duplicates", "--flagstat=counts", "--duplicate-metrics=metrics")
    command = ["timeout", "180", "cat", *names]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE) as reader:
        job.run_map(shared_pool, *options)
        text = reader.communicate()[0]
    assert run_samtools("flagstat", job.output_path) in text and b"## METRICS CLASS" in text


def compress_with_bgzip(content):
    return subprocess.check_output(["bgzip", "-l1"], input=content)


@pytest.mark.parametrize(
    "convert",
    [
        lambda text: text.lower().replace(b"\n", b"\r\n") + b"\r\n",
        lambda text: text.replace(b"A\n", b"A \t\n\n"),
        lambda text: b">extra\nAC\n" + text.rstrip(),
        lambda text: gzip.compress(text, compresslevel=1),
        compress_with_bgzip,
    ],
    ids=["lower-case-crlf", "blanks", "extra-sequence", "gzip", "bgzip"],
)
def test_any_form_of_the_reference(shared_pool, tmp_path, reference_path, sequences, convert):
    job = create_job(tmp_path, reference_path, sequences)
    (tmp_path / "other.fa").write_bytes(convert(reference_path.read_bytes()))
    run_map(shared_pool, job, "out.cram", "--reference=other.fa", "--sort")
    assert not list(tmp_path.glob("other.fa.*"))
    assert_equals_standalone_run(job, reference_path)
    md5_sum = hashlib.md5(sequences["medium"].upper().encode()).hexdigest()
    assert f"M5:{md5_sum}".encode() in run_samtools("view", "-H", job.output_path)


@pytest.mark.parametrize("options", [["--sort"], []], ids=["sorted", "unsorted"])
@pytest.mark.parametrize(
    "text, extra_fields, expected_error",
    [
        (">b\nACGTACGTA\n", "", "does not match the @SQ lines: it has no sequence a"),
        (">a\nACGTACGTA\n>b\nACGT\n", "", "its sequence b has the length 4, not 9"),
        (">a\nACGTACGTA\n>b\nACGTACGTA\n", f"\tM5:{'0' * 32}", "its sequence b has the MD5 sum"),
        ("@a\nACGTACGTA\n+\nIIIIIIIII\n", "", "--reference genome.fa: the file is not FASTA"),
    ],
)
def test_other_reference_is_refused_without_a_download(
    shared_pool, tmp_path, text, extra_fields, expected_error, options
):
    with socket.create_server(("127.0.0.1", 0)) as server:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        header = REFERENCE_A + REFERENCE_B.replace("\n", f"\tUR:{url}/b.fa{extra_fields}\n")
        job = create_sam_job(tmp_path, header, header)
        job.output_path = tmp_path / "out.cram"
        (tmp_path / "genome.fa").write_text(text)
        options = ["--reference=genome.fa", "--allow-split-dependence", *options]
        arguments = job.format_arguments(*options)
        environment = shared_pool.environment | {"REF_PATH": f"{url}/%s"}
        process = shared_pool.start_command(*arguments, cwd=tmp_path, env=environment)
        error = process.communicate(timeout=180)[1]
        assert process.returncode == 1 and expected_error in error, error
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
    job.assert_no_output_remains()


@pytest.mark.parametrize("options", [["--sort"], []], ids=["sorted", "unsorted"])
def test_empty_input_and_old_indexes(shared_pool, tmp_path, reference_path, sequences, options):
    job = create_job(tmp_path, reference_path, sequences, pair_count=0)
    for name in ("out.cram.crai", "out.crai"):
        (tmp_path / name).write_text("outdated")
    options = [*options, f"--reference={reference_path}", "--flagstat=counts"]
    run_map(shared_pool, job, "out.cram", *options)
    assert_flagstat_is_correct(job)
    is_sorted = "--sort" in options
    assert [path.name for path in tmp_path.glob("*.crai")] == ["out.cram.crai"] * is_sorted
    assert read_records(job.output_path, reference_path, *["long"] * is_sorted) == []


@pytest.mark.parametrize("output_name", ["out.sam", "out.sam.gz", "out.cram"])
@pytest.mark.parametrize("has_first_output", [True, False])
def test_records_of_a_wrapper_script(shared_pool, tmp_path, output_name, has_first_output):
    header = REFERENCE_A + REFERENCE_B
    script = f"printf '{header}first\t0\ta\t2\t9\t2M\t*\t0\t0\tCC\tII\n'; \"$@\"; "
    script += "echo 'last\t528\tb\t3\t9\t2M\t*\t0\t0\tGA\tII'"
    job = create_sam_job(tmp_path, "" if has_first_output else None, "", script)
    path = write_reference(tmp_path / "genome.fa", {"a": "ACGTACGTA", "b": "TTGTACGTA"})
    options = ("--allow-split-dependence", "--flagstat=counts", f"--reference={path}")
    run_map(shared_pool, job, output_name, *options)
    assert_flagstat_is_correct(job)
    records = read_records(job.output_path)
    assert [row[0] + row[9] for row in records if row[9] != "*"] == ["firstCC", "lastGA"]
    omitted_count = 0 if has_first_output else job.read_task_record_counts()[0]
    assert len(records) == 2 + len(MATES[0]) - omitted_count


@pytest.mark.parametrize("options", [["--sort"], []], ids=["sorted", "unsorted"])
@pytest.mark.parametrize(
    "alignment, is_decodable",
    [
        ("0 9 4M", True),
        ("4 9 *", True),
        ("0 5 2M3D2M", True),
        ("0 5 2M90N2M", True),
        ("0 6 2M3D2M", False),
        ("4 10 *", False),
        ("0 99 4M", False),
    ],
)
def test_record_at_the_end_of_a_sequence(shared_pool, tmp_path, alignment, is_decodable, options):
    """`alignment` has FLAG, POS and CIGAR. htslib writes an undecodable record without an error."""
    script = r"""BEGIN { print "@SQ\tSN:a\tLN:9"; OFS = "\t" }
        /^>/ { print "last", $2, "a", $3, 0, $4, "*\t0\t0\tACGT\tIIII" }"""
    job = MapJob(tmp_path, ["awk", script, "{}"], ([f">last {alignment}\nACGT\n"],))
    path = write_reference(tmp_path / "genome.fa", {"a": "ACGTACGTA"})
    options = (f"--reference={path}", "--allow-split-dependence", *options)
    result = run_map(shared_pool, job, "out.cram", *options, check=is_decodable)
    if is_decodable:
        # samtools warns of the bases beyond the end.
        line = subprocess.check_output(["samtools", "view", job.output_path], text=True)
        assert line.split()[:11] == job.run_standalone()[-1].split()
    else:
        assert result.returncode == 1 and "CRAM cannot store the read last" in result.stderr
        job.assert_no_output_remains()


@pytest.mark.parametrize("option", ["--flagstat", "--duplicate-metrics"])
def test_unusable_statistics_path_is_refused_before_the_program_runs(shared_pool, tmp_path, option):
    job = create_sam_job(tmp_path, REFERENCE_A, REFERENCE_A, 'echo started >&2; "$@"')
    for path, expected_error in (
        ("absent/file", "cannot create output absent/file"),
        ("counts.gz", f"{option} writes plain text"),
    ):
        options = ("--sort", "--mark-duplicates", "--allow-split-dependence", f"{option}={path}")
        error = run_map(shared_pool, job, "out.bam", *options, check=False).stderr
        assert expected_error in error and "started" not in error
        job.assert_no_output_remains()


def test_all_statistics_can_be_discarded(shared_pool, tmp_path):
    job = test_map_duplicates.create_job(tmp_path, test_map_duplicates.generate_reads(200, ""))
    options = ("--mark-duplicates", "--flagstat=/dev/null", "--duplicate-metrics=/dev/null")
    job.run_map(shared_pool, "--sort", *options)
    assert job.output_path.read_text().startswith("@HD")


def test_unsorted_tasks_need_one_order_of_read_groups(shared_pool, tmp_path):
    lines = ["@RG\tID:x\n", "@RG\tID:y\n"]
    job = create_sam_job(tmp_path, REFERENCE_B + "".join(lines), REFERENCE_B + lines[1])
    write_reference(tmp_path / "genome.fa", {"b": "TTGTACGTA"})
    options = ("--allow-split-dependence", "--reference=genome.fa")
    assert "another index" in run_map(shared_pool, job, "out.cram", *options, check=False).stderr


def test_detached_job_resolves_its_paths(shared_pool, tmp_path, reference_path, sequences):
    job = create_job(tmp_path, reference_path, sequences)
    job.output_path = tmp_path / "out.cram"
    (tmp_path / "link.fa").symlink_to(reference_path)
    options = ("--detach", "--reference=link.fa", "--sort", "--flagstat=counts")
    shared_pool.run_command("wait", job.run_map(shared_pool, *options).stdout.strip())
    assert_flagstat_is_correct(job)
    assert_equals_standalone_run(job, reference_path)
    assert f"UR:{reference_path}\n".encode() in run_samtools("view", "-H", job.output_path)
    assert read_records(job.output_path, reference_path, "medium")


@pytest.mark.parametrize("data_path", ["direct", "submitter"])
def test_reference_and_outputs_in_s3(shared_pool, tmp_path, reference_path, sequences, data_path):
    job = create_job(tmp_path, reference_path, sequences)
    with run_s3_server(StorageNetwork(shared_pool)) as server:
        url = server.create_bucket()
        server.write_object(f"{url}/genome.fa", reference_path.read_bytes())
        options = (f"--reference={url}/genome.fa", f"--flagstat={url}/counts", "--sort")
        arguments = job.format_arguments(*options, f"--data-path={data_path}")
        arguments[arguments.index("--output=output")] = f"--output={url}/out.cram"
        environment = shared_pool.environment | format_s3_variables(server.endpoint_url)
        shared_pool.run_command(*arguments, cwd=tmp_path, env=environment)
        for name in ("out.cram", "out.cram.crai", "counts"):
            (tmp_path / name).write_bytes(server.read_object(f"{url}/{name}"))
    job.output_path = tmp_path / "out.cram"
    assert_equals_standalone_run(job, reference_path)
    assert_flagstat_is_correct(job)
    assert read_records(job.output_path, reference_path, "medium")
    assert b"UR:" not in run_samtools("view", "-H", job.output_path)


def test_job_key_compares_a_reference_in_s3(shared_pool, tmp_path, reference_path, sequences):
    job = create_job(tmp_path, reference_path, sequences)
    with run_s3_server(StorageNetwork(shared_pool)) as server:
        url = f"{server.create_bucket()}/genome.fa"
        options = ("--detach", "--job-key=cram", "--output-format=cram", f"--reference={url}")
        environment = shared_pool.environment | format_s3_variables(server.endpoint_url)

        def submit_job(check=True):
            arguments = job.format_arguments(*options)
            return shared_pool.run_command(*arguments, cwd=tmp_path, env=environment, check=check)

        server.write_object(url, reference_path.read_bytes())
        job_id = submit_job().stdout
        shared_pool.run_command("wait", job_id.strip())
        assert submit_job().stdout == job_id
        server.write_object(url, reference_path.read_bytes().lower())
        result = submit_job(check=False)
    assert result.returncode == 1 and f"the input {url}" in result.stderr, result.stderr


def test_reference_that_only_the_submitter_has(run_pool, tmp_path, reference_path, sequences):
    job = create_job(tmp_path, reference_path, sequences)
    job.output_path, job.clone_count = tmp_path / "out.cram", 2
    with run_view_pool(run_pool, 3) as view:
        view.run_script(f"cp {reference_path} genome.fa")
        options = (f"--reference={view.directory}/genome.fa", "--clone-hosts=host1,host2")
        for sort_options in (["--sort"], []):
            arguments = job.format_arguments(*options, *sort_options, "--data-path=direct")
            view.run_program("env", f"--chdir={tmp_path}", view.pool.flockfork_path, *arguments)
            assert_equals_standalone_run(job, reference_path, is_sorted=bool(sort_options))


def limit_descriptors():
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))


def test_more_sequences_in_a_task_than_descriptors(shared_pool, tmp_path):
    """Each sequence takes two descriptors in a writer of htslib. The reference is a stream."""
    sequences = generate_sequences({f"s{index}": 8 for index in range(3000)})
    reads = [f">{name} {bases}\nA\n" for name, bases in sequences.items()]
    script = r"""BEGIN { for (n = 0; n < 3000; n++) print "@SQ\tSN:s" n "\tLN:8"; OFS = "\t" }
        /^>/ { print "r", 0, substr($1, 2), 1, 0, "8M\t*\t0\t0", $2, "*\tMD:Z:8\tNM:i:0" }"""
    job = MapJob(tmp_path, ["awk", script, "{}"], (reads,))
    job.output_path = tmp_path / "out.cram"
    path = write_reference(tmp_path / "genome.fa", sequences)
    arguments = job.format_arguments("--reference=/dev/stdin", "--sort", "--allow-split-dependence")
    with path.open() as file:
        shared_pool.run_command(*arguments, cwd=tmp_path, stdin=file, preexec_fn=limit_descriptors)
    index_lines = gzip.decompress((tmp_path / "out.cram.crai").read_bytes()).splitlines()
    container_count = len({line.split()[3] for line in index_lines})
    assert job.read_report()["sort"]["range_count"] == 1 and container_count >= 3000 // 512
    assert_equals_standalone_run(job, path)
    assert len(read_records(job.output_path, path, "s2999")) == 1


@pytest.fixture
def gated_job(tmp_path):
    """A job with a file `genome.fa`. It stops at its last read until its gate_path is unlinked."""
    reads = test_map_duplicates.generate_reads(20_000, "x")
    job = MapJob(tmp_path, test_map_duplicates.create_job(tmp_path, [], "x").command, (reads,))
    write_reference(tmp_path / "genome.fa", generate_sequences(dict.fromkeys("ab", 3_000_000)))
    job.output_path = tmp_path / "out.cram"
    # Tasks have no overlay in /run, which would hide the removal of the gate.
    with tempfile.TemporaryDirectory(prefix="flockfork-gate-", dir="/run") as directory:
        job.gate_path, job.arrival_path = Path(directory, "gate"), Path(directory, "arrival")
        job.gate_path.touch()
        command = f"while test -e {job.gate_path}; do mkdir -p {job.arrival_path}; sleep 0.1; done"
        job.command[-2] = f'/^>read19999-/ {{ system("{command}") }}' + job.command[-2]
        yield job


def test_marked_cram_survives_the_loss_of_its_controller(create_pool, gated_job):
    pool, job = create_pool(4), gated_job
    options = ("--sort", "--flagstat=counts", "--reference=genome.fa", "--allow-split-dependence")
    job_id = job.run_map(pool, "--detach", *test_map_duplicates.OPTIONS, *options).stdout.strip()
    wait_until(job.arrival_path.exists, timeout_seconds=180)
    controller_host = pool.read_json("inspect", job_id)["controller_host"]
    pool.inject_fault(controller_host, "kill")
    pool.inject_fault(controller_host, "restart")
    job.gate_path.unlink()
    pool.run_command("wait", job_id, timeout_seconds=180)
    test_map_duplicates.assert_has_mate_tags(test_map_duplicates.assert_equals_picard(job))
    assert_flagstat_is_correct(job)
    assert "\n0 + 0 duplicates" not in (job.directory / "counts").read_text()


def test_successor_refuses_a_replaced_reference(create_pool, gated_job):
    pool, job = create_pool(4), gated_job
    options = ("--detach", "--sort", "--reference=genome.fa", "--allow-split-dependence")
    job_id = job.run_map(pool, *options).stdout.strip()
    wait_until(job.arrival_path.exists, timeout_seconds=180)
    controller_host = pool.read_json("inspect", job_id)["controller_host"]
    pool.inject_fault(controller_host, "kill")
    reference_path = job.directory / "genome.fa"
    reference_path.write_text(reference_path.read_text().lower())
    pool.inject_fault(controller_host, "restart")
    job.gate_path.unlink()
    result = pool.run_command("wait", job_id, timeout_seconds=180, check=False)
    assert result.returncode == 1 and "genome.fa has changed" in result.stderr, result.stderr
    assert not job.output_path.exists()


def test_reference_that_changes_during_the_job_fails_it(shared_pool, gated_job):
    job = gated_job
    arguments = job.format_arguments("--sort", "--reference=genome.fa", "--allow-split-dependence")
    process = shared_pool.start_command(*arguments, cwd=job.directory)
    wait_until(job.arrival_path.exists, timeout_seconds=180)
    with open(job.directory / "genome.fa", "r+b") as file:
        file.seek(100)
        file.write(b"N")
    job.gate_path.unlink()
    error = process.communicate(timeout=180)[1]
    assert process.returncode == 1 and "genome.fa has changed during the job" in error, error
    job.assert_no_output_remains()


def test_corrupt_copy_of_a_gzip_reference_fails_the_job(create_pool, gated_job):
    pool, job = create_pool(2), gated_job
    job.clone_count = 1
    reference_path = job.directory / "genome.fa"
    (job.directory / "genome.fa.gz").write_bytes(gzip.compress(reference_path.read_bytes(), 1))
    options = ("--sort", "--reference=genome.fa.gz", "--allow-split-dependence")
    process = pool.start_command(*job.format_arguments(*options), cwd=job.directory)
    (copy_path,) = wait_until(
        lambda: [path for path in list_job_files(pool) if path.stat().st_size == 6_000_000],
        timeout_seconds=180,
    )
    with copy_path.open("r+b") as file:
        file.write(b"N")
    job.gate_path.unlink()
    error = process.communicate(timeout=180)[1]
    assert process.returncode == 1, error
    assert "the copy of --reference genome.fa.gz in the data_directory of host0 is corrupt" in error
    job.assert_no_output_remains()
