"""`flockfork map --mark-duplicates`, compared with Picard's MarkDuplicates."""

import os
import random
import subprocess
import tempfile
from pathlib import Path

import pytest
from local_pool import wait_until
from map_jobs import CLONE_COUNT, MapJob
from test_map_formats import create_sam_job
from test_map_sort import run_samtools, sort_with_corrupt_run, start_sort, wait_for_exit

OPTIONS = ("--mark-duplicates", "--duplicate-metrics=metrics.txt")
PAIRED, UNMAPPED, MATE_UNMAPPED, REVERSE, MATE_REVERSE, FIRST = 1, 4, 8, 16, 32, 64
SECONDARY, FAILED, DUPLICATE, SUPPLEMENTARY = 256, 512, 1024, 2048
READ_GROUPS = {"x": r"\tLB:one", "y": r"\tLB:two", "z": r"\tLB:one", "w": ""}
# For 8 bases: the CIGAR, the leading clip, and the distance from POS to the unclipped end.
ALIGNMENTS = [("8M", 0, 7), ("2S6M", 2, 5), ("3H1S5M2S", 4, 6), ("4M3D4M2H", 0, 12)]
# Writes the SAM records that each read's header lists.
ALIGNER_SCRIPT = r"""BEGIN {
    printf "@HD\tVN:1.5\n@SQ\tSN:b\tLN:3000000\n@SQ\tSN:a\tLN:3000000\n%s", read_groups
    for (padding = "x"; length(padding) < padding_bytes;) padding = padding padding
}
/^>/ {
    for (field = 2; field <= NF; field++) {
        record = $field
        gsub(",", "\t", record)
        print substr($1, 2) "\t" record "\tXP:Z:" padding
    }
}"""


def draw_molecule(generator):
    """Returns two unclipped ends. 30% of the molecules are at one locus."""
    if generator.random() < 0.3:
        return [("b", 500_000 + generator.randrange(3), generator.random() < 0.5) for _ in range(2)]
    reference, position = generator.choice("ab"), generator.randrange(100, 2_900_000, 500)
    near_end = (reference, position + 500, True)
    distant_end = (generator.choice("ab"), generator.randrange(100, 2_900_000), False)
    return [(reference, position, False), near_end if generator.random() < 0.8 else distant_end]


def draw_name(generator, index):
    # Picard truncates the second x to the first.
    x = generator.choice([1000, 66_536, 32_700]) + generator.randrange(4) * 50
    y = generator.choice([0, 100, 201, 2600, generator.randrange(50_000)])
    location = f":{generator.choice([1101, 1102])}:{x}:{y}"
    suffixes = ["", f":1{location}#0", f":1:2{location}", ":1:2:x:4", f":1:F:2{location}"]
    return f"read{index}-" + generator.choices(suffixes, [2, 2, 1, 1, 12])[0]


def draw_records(generator, ends, group_ids):
    """Returns the fields after the name for each record of a template."""
    is_mapped = generator.choices(
        [(1, 1), (1, 0), (0, 1), (0, 0), (1,), (0,)], [20, 1, 1, 1, 2, 1]
    )[0]
    tags = [f"RG:Z:{generator.choice(group_ids)}"] if group_ids else []
    alignments = []
    for reference, end, is_reverse in generator.sample(ends, len(is_mapped)):
        cigar, clip, span = generator.choice(ALIGNMENTS)
        alignments.append((reference, end - span if is_reverse else end + clip, cigar, is_reverse))
    location = alignments[is_mapped.index(1)][:2] if any(is_mapped) else ("*", 0)
    for index, has_alignment in enumerate(is_mapped):
        if not has_alignment:
            alignments[index] = (*location, "*", False)
    records = []
    for index, (reference, position, cigar, is_reverse) in enumerate(alignments):
        flags = REVERSE * is_reverse | UNMAPPED * (not is_mapped[index])
        flags |= generator.choices([0, FAILED, DUPLICATE], [30, 1, 1])[0]
        mate = ("*", 0)
        if len(alignments) == 2:
            mate = alignments[1 - index]
            flags |= PAIRED | FIRST << index | MATE_REVERSE * mate[3]
            flags |= MATE_UNMAPPED * (not is_mapped[1 - index])
        qualities = generator.choice(["IIIIIIII", "IIIIIII/", "IIIIIII0", "IIIIIII!", "*"])
        mapping_quality = generator.randrange(61) * is_mapped[index]
        rest = [mapping_quality, cigar, *mate[:2], 0, "ACGTACGT", qualities, *tags]
        records.append([flags, reference, position, *rest])
        if is_mapped[index] and generator.random() < 0.1:
            flags |= generator.choice([SECONDARY, SUPPLEMENTARY])
            records.append([flags, "a", generator.randrange(1, 2_900_000), *rest])
    generator.shuffle(records)
    return records


def format_read(name, records):
    return f">{name} {' '.join(','.join(map(str, fields)) for fields in records)}\nACGT\n"


def generate_reads(template_count, group_ids):
    generator = random.Random(7)
    molecules = [draw_molecule(generator) for _ in range(template_count // 4)]
    return [
        format_read(
            draw_name(generator, index),
            draw_records(generator, generator.choice(molecules), group_ids),
        )
        for index in range(template_count)
    ]


def create_job(directory, reads, group_ids="", padding_bytes=1):
    lines = "".join(rf"@RG\tID:{name}\tSM:s{READ_GROUPS[name]}\n" for name in group_ids)
    variables = ["-v", f"read_groups={lines}", "-v", f"{padding_bytes=}"]
    return MapJob(directory, ["awk", *variables, ALIGNER_SCRIPT, "{}"], (reads,))


def read_records(text):
    return [line.split("\t") for line in text.decode().splitlines() if not line.startswith("@")]


def read_metrics(path):
    return path.read_text().partition("## METRICS CLASS")[2]


def assert_equals_picard(job, optical_distance=100):
    """Returns the records of the output."""
    (job.directory / "plain.sam").write_text("".join(line + "\n" for line in job.run_standalone()))
    command = f"""PicardCommandLine MarkDuplicates I=plain.sam O=picard.sam M=picard.txt
        ASSUME_SORT_ORDER=queryname OPTICAL_DUPLICATE_PIXEL_DISTANCE={optical_distance}
        PROGRAM_RECORD_ID=null VALIDATION_STRINGENCY=SILENT TMP_DIR=."""
    result = subprocess.run(command.split(), cwd=job.directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    expected_records = read_records(run_samtools("sort", "-Osam", job.directory / "picard.sam"))
    records = read_records(run_samtools("view", job.output_path))
    for record, expected_record in zip(records, expected_records, strict=True):
        assert record[:11] == expected_record[:11]
    assert read_metrics(job.directory / "metrics.txt") == read_metrics(job.directory / "picard.txt")
    return records


def assert_has_mate_tags(records):
    tags_by_read = {
        (name, int(flags) & FIRST): [f"MC:Z:{cigar}", f"MQ:i:{quality}"]
        for name, flags, _, _, quality, cigar, *_ in records
        if not int(flags) & (UNMAPPED | SECONDARY | SUPPLEMENTARY)
    }
    for name, flags, *fields in records:
        tags = [field for field in fields if field.startswith(("MC:", "MQ:"))]
        assert tags == tags_by_read.get((name, ~int(flags) & FIRST), [])


def test_flags_and_metrics_equal_picard_for_any_clone_count(shared_pool, tmp_path):
    job = create_job(tmp_path, generate_reads(40_000, "xxxyyzwu"), "xyzw")
    contents = set()
    for job.clone_count in (1, CLONE_COUNT):
        wait_for_exit(start_sort(shared_pool, job, *OPTIONS))
        contents.add((job.output_path.read_bytes(), (tmp_path / "metrics.txt").read_text()))
    assert len(contents) == 1
    report = job.read_report()
    kinds = report["task_kinds"]
    assert kinds["align"]["task_count"] >= report["task_count"]
    assert kinds["merge"]["task_count"] == report["sort"]["range_count"]
    assert kinds["decision"]["end_seconds"] <= kinds["merge"]["start_seconds"]
    assert_has_mate_tags(assert_equals_picard(job))


def test_one_library_with_several_runs_in_a_task(shared_pool, tmp_path):
    job = create_job(tmp_path, generate_reads(200, ""), padding_bytes=1 << 19)
    options = ("--optical-distance=2500", "--allow-split-dependence")
    wait_for_exit(start_sort(shared_pool, job, *OPTIONS, *options))
    # A run holds 128 of these records, and a template has 2 on average.
    assert max(row["record_count"] for row in job.read_report()["slices"]) >= 100
    job.command[job.command.index(f"padding_bytes={1 << 19}")] = "padding_bytes=1"
    assert_equals_picard(job, optical_distance=2500)


def test_empty_input_lists_its_libraries(shared_pool, tmp_path):
    job = create_job(tmp_path, [], "xy")
    wait_for_exit(start_sort(shared_pool, job, *OPTIONS))
    assert_equals_picard(job)


def test_set_above_the_optical_size_limit(shared_pool, tmp_path):
    """The limit applies to each orientation. The unclipped position is negative."""
    reads = []
    for index in range(300_011):
        forward_flags, reverse_flags = (163, 83) if index < 10 else (99, 147)
        records = [[forward_flags, "b,1,9,3H1M,b,9,0,A,I"], [reverse_flags, "b,9,9,1M,b,1,0,A,I"]]
        reads.append(format_read(f"{index}:1:1:{index % 9}:1", records))
    job = create_job(tmp_path, reads)
    wait_for_exit(start_sort(shared_pool, job, *OPTIONS))
    assert_equals_picard(job)


@pytest.mark.parametrize("phase", ["partition", "decision", "merge"])
def test_task_with_other_duplicates_replaces_a_corrupt_run(create_pool, tmp_path, phase):
    def change_alignments_and_corrupt_file(fd, frame_offset):
        (tmp_path / "skip").mkdir()  # A new regular file would fail the job.
        # The run of signatures precedes that of the records.
        offsets = {"partition": 0, "decision": frame_offset + 99, "merge": os.fstat(fd).st_size - 8}
        os.pwrite(fd, b"corrupt!", offsets[phase])

    job = create_job(tmp_path, generate_reads(20_000, "x"), "x", padding_bytes=256)
    # The ordinals of all templates in the first task change.
    rule = f'/^>read0-/ && !system("test -e {tmp_path}/skip") {{ next }}'
    job.command[-2] = rule + ALIGNER_SCRIPT
    sort_with_corrupt_run(create_pool(2), job, change_alignments_and_corrupt_file, *OPTIONS)
    assert_equals_picard(job)


@pytest.fixture
def gate_path():
    # Tasks have no overlay in /run, which would hide the removal of the gate.
    with tempfile.TemporaryDirectory(prefix="flockfork-gate-", dir="/run") as directory:
        path = Path(directory, "gate")
        path.touch()
        yield path


def start_gated_job(pool, directory, gate_path):
    """Returns the job and its process once the last task waits for the removal of `gate_path`."""
    job = create_job(directory, generate_reads(20_000, "xy"), "xy")
    wait_command = f"while test -e {gate_path}; do mkdir -p {gate_path}-reached; sleep 0.1; done"
    job.command[-2] = f'/^>read19999-/ {{ system("{wait_command}") }}' + ALIGNER_SCRIPT
    process = start_sort(pool, job, *OPTIONS, "--allow-split-dependence")
    wait_until(Path(f"{gate_path}-reached").exists, timeout_seconds=180)
    return job, process


def test_job_survives_the_loss_of_a_host_with_signatures(create_pool, tmp_path, gate_path):
    pool = create_pool(CLONE_COUNT + 1)
    job, process = start_gated_job(pool, tmp_path, gate_path)

    def count_job_files(host):
        return len(list(Path(pool.get_data_directory(host)).glob("job-files/*/*")))

    hosts = [f"host{index + 1}" for index in range(CLONE_COUNT)]
    pool.inject_fault(max(hosts, key=count_job_files), "kill")
    gate_path.unlink()
    wait_for_exit(process)
    assert job.read_report()["sort"]["recomputed_task_count"] > 0
    assert_equals_picard(job)


def test_reads_with_one_name_are_refused(shared_pool, tmp_path):
    job = create_job(tmp_path, [format_read("name", [["0,b,1,9,1M,*,0,0,A,I"]])] * 100)
    process = start_sort(shared_pool, job, *OPTIONS, "--allow-split-dependence")
    assert "needs distinct read names" in wait_for_exit(process, expected_status=1)
    assert not (tmp_path / "metrics.txt").exists()


def test_tasks_need_one_order_of_read_groups(shared_pool, tmp_path):
    """Signatures identify a library by its index in their task's header."""
    header, lines = "@SQ\tSN:b\tLN:9\n", ["@RG\tID:x\tLB:one\n", "@RG\tID:y\tLB:two\n"]
    job = create_sam_job(tmp_path, header + "".join(lines), header + "".join(reversed(lines)))
    options = ("--sort", "--allow-split-dependence")
    result = job.run_map(shared_pool, *options, *OPTIONS, check=False)
    assert result.returncode == 1 and "has another index" in result.stderr, result.stderr
    job.assert_no_output_remains()
    job.run_map(shared_pool, *options)
