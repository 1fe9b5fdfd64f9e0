"""Inputs whose end or whose read names resemble something else."""

import gzip
import struct
import subprocess
import zlib

import pytest
from map_jobs import MapJob, generate_reads

READS = generate_reads()[0]
BGZF_HEADER = bytes.fromhex("1f8b08040000000000ff060042430200")


def compress_bgzf_block(text):
    body = zlib.compress(text, wbits=-15)
    trailer = struct.pack("<II", zlib.crc32(text), len(text))
    return BGZF_HEADER + struct.pack("<H", len(body) + 25) + body + trailer


@pytest.mark.parametrize("has_end_marker", [False, True])
def test_fastq_in_full_bgzf_blocks_needs_no_end_marker(shared_pool, tmp_path, has_end_marker):
    """bcl2fastq fills each block with whole records, and writes no end marker."""
    block_text = (READS[0] * (65494 // len(READS[0]))).encode()
    job = MapJob(tmp_path, ["cat", "{}"], ([],))
    texts = [block_text] * 2 + [b""] * has_end_marker
    (tmp_path / "reads1").write_bytes(b"".join(map(compress_bgzf_block, texts)))
    warning_count = job.run_map(shared_pool).stderr.count("reads1 has no BGZF end-of-file marker")
    assert warning_count == (0 if has_end_marker else 1)
    assert job.output_path.read_bytes() == block_text * 2


def test_fastq_of_bgzip_that_is_cut_between_records_is_refused(shared_pool, tmp_path):
    # Three of bgzip's blocks end with a record, and the first two inside one.
    record = "@%05d\n" + "A" * 17 + "\n+\n" + "I" * 17 + "\n"
    text = "".join(record % index for index in range(9000)).encode()
    blocks = [compress_bgzf_block(text[index * 65280:][:65280]) for index in range(3)]
    job = MapJob(tmp_path, ["cat", "{}"], ([],))
    (tmp_path / "reads1").write_bytes(b"".join(blocks))
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "lacks the bgzip end-of-file marker" in result.stderr


def test_truncation_that_leaves_a_valid_file_acts_as_in_a_plain_run(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["seqtk", "seq", "{}"], ([],))
    first_member = gzip.compress(b">read\nACGT\n")
    complete_file = first_member + gzip.compress(b"TTTT\n")
    (tmp_path / "reads1").write_bytes(complete_file[: len(first_member)])
    job.run_map(shared_pool)
    plain_output = subprocess.check_output(["seqtk", "seq", tmp_path / "reads1"])
    assert job.output_path.read_bytes() == plain_output == b">read\nACGT\n"


def test_merged_sam_file_keeps_reads_whose_names_start_with_an_at_sign(
    shared_pool, tmp_path, index_directory
):
    command = ["STAR", "--genomeDir", str(index_directory / "star"), "--readFilesIn", "{}"]
    job = MapJob(tmp_path, command, (["@" + record for record in READS],))
    job.run_map(shared_pool)
    job.run_standalone()
    records, expected_records = (
        [line for line in (directory / "Aligned.out.sam").open() if line.startswith("@read")]
        for directory in (tmp_path, tmp_path / "standalone")
    )
    assert records == expected_records and len(records) >= len(READS)


@pytest.mark.parametrize("removed_index", [0, 700])
def test_mates_that_are_out_of_step_are_refused(shared_pool, tmp_path, removed_index):
    first_mates, second_mates = generate_reads()
    del first_mates[-1], second_mates[removed_index]
    job = MapJob(tmp_path, ["paste", "{1}", "{2}"], (first_mates, second_mates))
    result = job.run_map(shared_pool, check=False)
    assert result.returncode == 1 and "the mate files are out of step" in result.stderr
    assert "reads1" in result.stderr
    job.assert_no_output_remains()


def test_comments_at_the_start_of_each_lane_are_skipped(shared_pool, tmp_path):
    job = MapJob(tmp_path, ["cat", "{}"], (["# exported\n", *READS],))
    (tmp_path / "lane2").write_text("".join([";a long comment\n" * 100_000, *READS]))
    job.input_names[0] += ",lane2"
    job.run_map(shared_pool)
    assert job.output_path.read_text() == "".join(READS * 2)
