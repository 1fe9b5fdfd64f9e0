"""examples/align on a real genome, against minimap2 in one process."""

import gzip
import json
import re
import subprocess

import pytest
from local_pool import BUILD_DIRECTORY

ALIGN_PATH = BUILD_DIRECTORY / "bin" / "align"
GENOME_PATH = "/usr/share/doc/ragout/examples/H.Pylori/references/G27.fasta.gz"
READ_COUNT = 20_000
TIMEOUT_FLAG = "--timeout-ms=120000"  # 64 hosts may share two cores.


@pytest.fixture(scope="module")
def reads_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("reads") / "reads.fq"
    command = f"wgsim -S 1 -N {READ_COUNT} -1 150 -2 150 -e 0.01 {GENOME_PATH} {path} /dev/null"
    subprocess.run(command.split(), check=True, capture_output=True)
    return path


@pytest.fixture(scope="module")
def expected_sam(reads_path):
    sam = subprocess.check_output(
        ["minimap2", "-ax", "sr", GENOME_PATH, reads_path], text=True, stderr=subprocess.DEVNULL
    )
    # minimap2's library gives no access to the rl tag.
    return re.sub(r"^@PG.*\n|\trl:i:\d+$", "", sam, flags=re.MULTILINE)


def run_align(pool, *arguments, **options):
    return pool.run_command(
        "run", "--", ALIGN_PATH, "--reference", GENOME_PATH, TIMEOUT_FLAG, *arguments, **options
    )


@pytest.mark.parametrize("transport", ["multicast", "relay"])
def test_64_clones_equal_one_minimap2_process(
    create_pool, reads_path, expected_sam, tmp_path, transport
):
    pool = create_pool(65, transport=transport)
    output_path = tmp_path / "output.sam"
    result = run_align(
        pool, "--clones=64", "--reads", reads_path, "--output", output_path, timeout_seconds=300
    )
    assert output_path.read_text().splitlines() == expected_sam.splitlines()
    members = pool.read_json("inspect", json.loads(result.stdout)["fork_id"])["members"]
    assert len({member["host"] for member in members if member["clone_id"] > 0}) == 64


def test_simulated_reads_give_the_same_totals_for_any_slicing(shared_pool):
    summaries = [
        json.loads(run_align(shared_pool, "--simulate=10001", *flags).stdout)
        for flags in (["--clones=0"], ["--clones=3", "--threads=2", "--verify=3"])
    ]
    for name in ("read_count", "mapped_count", "digest", "accuracy"):
        assert summaries[0][name] == summaries[1][name]
    assert summaries[1]["read_count"] == 10001
    assert summaries[1]["accuracy"] > 0.95


def test_gzipped_crlf_reads_without_a_final_newline_give_the_same_sam(
    shared_pool, reads_path, expected_sam, tmp_path
):
    path = tmp_path / "reads.fq.gz"
    path.write_bytes(gzip.compress(reads_path.read_bytes().replace(b"\n", b"\r\n").rstrip(), 1))
    run_align(shared_pool, "--clones=2", "--reads", path, "--output", tmp_path / "output.sam")
    assert (tmp_path / "output.sam").read_text().splitlines() == expected_sam.splitlines()


@pytest.mark.parametrize(
    "contents, expected_error",
    [
        (b"@a\nACGT\n+\nIIII\n@b\nACGT\n+\nII", "record 2 is truncated"),
        (gzip.compress(b"@a\nACGT\n+\nIIII\n" * 1000)[:-10], "unexpected end of file"),
    ],
    ids=["fastq", "gzip"],
)
def test_truncated_reads_are_refused(shared_pool, tmp_path, contents, expected_error):
    path = tmp_path / "reads.fq"
    path.write_bytes(contents)
    result = run_align(shared_pool, "--clones=2", "--reads", path, check=False)
    assert result.returncode == 1
    assert f"{path}: {expected_error}" in result.stderr
