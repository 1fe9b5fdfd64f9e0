"""A `flockfork map` job that is small enough for the emulator."""

import gzip
import random
import subprocess

import pytest


def get_alignments(sam_text):
    return [line for line in sam_text.splitlines() if not line.startswith("@")]


@pytest.mark.emulated_only
def test_alignments_equal_those_of_a_standalone_run(shared_pool, tmp_path):
    genome = "".join(random.Random(1).choices("ACGT", k=30000))
    records = [
        f"@read{offset}\n{genome[offset:offset + 100]}\n+\n{'I' * 100}\n"
        for offset in range(0, len(genome), 100)
    ]
    (tmp_path / "genome.fa").write_text(f">contig\n{genome}\n")
    (tmp_path / "reads.fq.gz").write_bytes(gzip.compress("".join(records).encode()))
    command = ["minimap2", "-t2", "-ax", "sr", "genome.fa"]
    expected = get_alignments(
        subprocess.check_output([*command, "reads.fq.gz"], cwd=tmp_path, text=True)
    )
    assert len(expected) == len(records)

    options = ["--clones=3", "--input=reads.fq.gz", "--output=output.sam"]
    shared_pool.run_command("map", *options, "--", *command, "{}", cwd=tmp_path)
    assert get_alignments((tmp_path / "output.sam").read_text()) == expected
