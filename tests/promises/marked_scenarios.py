"""Draws jobs with --sort and --mark-duplicates, into BAM or CRAM, whose flags are known."""

import random
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from promises.map_scenarios import (
    GENOME_LENGTH,
    MAX_SMALL_RECORD_COUNT,
    POSITION_COUNT,
    POSITION_STEP,
    READ_LENGTH,
    MapScenario,
    draw_lines,
    encode_lines,
)
from promises.scenarios import draw_log_uniform

DUPLICATE_FLAG = 1024
MATE_DISTANCE = GENOME_LENGTH // 2  # Another range of the merge has the mate.
QUALITY_COUNT = 7
MIN_QUALITY_CHARACTER = ord("5")

# Writes a pair for read number n, whose position and base qualities n determines.
ALIGNER_SCRIPT = rf"""
open(INPUT, "<", $ARGV[0]) or die;
print "\@SQ\tSN:chr1\tLN:{GENOME_LENGTH}\n";
while (<INPUT> =~ /^>(read(\d+))/) {{
  $first = 1 + $2 * {POSITION_STEP} % {POSITION_COUNT};
  $second = $first + {MATE_DISTANCE};
  $qualities = chr({MIN_QUALITY_CHARACTER} + $2 % {QUALITY_COUNT}) x {READ_LENGTH};
  chomp($bases = <INPUT>);
  print "$1\t97\tchr1\t$first\t60\t{READ_LENGTH}M\t=\t$second\t0\t$bases\t$qualities\n";
  print "$1\t145\tchr1\t$second\t60\t{READ_LENGTH}M\t=\t$first\t0\t$bases\t$qualities\n";
}}
"""


def draw_marked_scenario(generator: random.Random, max_clone_count: int) -> MapScenario:
    """Three of four outputs are CRAM."""
    pair_count = round(draw_log_uniform(generator, POSITION_COUNT, MAX_SMALL_RECORD_COUNT))
    scenario = create_marked_scenario(generator, pair_count)
    options = [
        f"--clones={generator.randint(1, max_clone_count)}",
        f"--data-path={generator.choice(['direct', 'submitter'])}",
        *scenario.options,
    ]
    reference = scenario.reference if generator.random() < 0.75 else b""
    return replace(scenario, options=options, reference=reference)


def create_marked_scenario(generator: random.Random, pair_count: int) -> MapScenario:
    """`pair_count` must be at least POSITION_COUNT."""
    lines = draw_lines(generator, pair_count)
    reference = b">chr1\n%s\n" % bytes(generator.choices(b"ACGT", k=GENOME_LENGTH))
    return MapScenario(
        inputs=[[encode_lines(generator, lines)]],
        options=["--sort", "--mark-duplicates"],
        command=["perl", "-e", ALIGNER_SCRIPT, "{}"],
        is_piped=False,
        expected_output=b"".join(_format_records(lines[1::2])),
        is_bam=True,
        marks_duplicates=True,
        reference=reference,
    )


def _format_records(sequences: list[bytes]) -> Iterator[bytes]:
    """Of each position's pairs, the first with the highest qualities is no duplicate."""
    groups: dict[int, list[int]] = {}
    for index in range(len(sequences)):
        groups.setdefault(1 + index * POSITION_STEP % POSITION_COUNT, []).append(index)
    row = b"read%d\t%d\tchr1\t%d\t60\t%dM\t=\t%d\t0\t%s\t%s\tMC:Z:%dM\tMQ:i:60\n"
    for flags, offset, mate_offset in ((97, 0, MATE_DISTANCE), (145, MATE_DISTANCE, 0)):
        for position, indexes in sorted(groups.items()):
            best_index = max(indexes, key=lambda index: index % QUALITY_COUNT)
            for index in indexes:
                qualities = bytes([MIN_QUALITY_CHARACTER + index % QUALITY_COUNT]) * READ_LENGTH
                fields = (index, flags | DUPLICATE_FLAG * (index != best_index), position + offset)
                mate_fields = (position + mate_offset, sequences[index], qualities)
                yield row % (*fields, READ_LENGTH, *mate_fields, READ_LENGTH)


def prepare_marked_job(scenario: MapScenario, output_path: Path) -> list[str]:
    """Writes the reference, and returns the options that name the files beside `output_path`."""
    paths = {name: output_path.with_name(name) for name in ("flagstat", "duplicate-metrics")}
    if scenario.reference:
        paths["reference"] = output_path.with_name("reference.fa")
        paths["reference"].write_bytes(scenario.reference)
    return [f"--{name}={path}" for name, path in paths.items()]


def find_summary_errors(output_path: Path) -> Iterator[str]:
    """Compares the flagstat file, the metrics and the index with the records of the output."""

    def run_samtools(*arguments: str | Path) -> str:
        return subprocess.run(["samtools", *arguments], capture_output=True, text=True).stdout

    flagstat = run_samtools("flagstat", output_path)
    if output_path.with_name("flagstat").read_text() != flagstat:
        yield "wrong flagstat"
    record_count = int(flagstat.partition(" ")[0] or 0)
    region = f"chr1:{MATE_DISTANCE}"  # It has the second read of each pair.
    if run_samtools("view", "--count", output_path, region) != f"{record_count // 2}\n":
        yield "wrong index"
    table = output_path.with_name("duplicate-metrics").read_text().partition("\nLIBRARY")[2]
    names, values, *_ = (line.split("\t") for line in f"{table}\n\n".splitlines())
    metrics = dict(zip(names, values))
    counts = [metrics.get(name) for name in ("READ_PAIRS_EXAMINED", "READ_PAIR_DUPLICATES")]
    if counts != [str(record_count // 2), str(record_count // 2 - POSITION_COUNT)]:
        yield "wrong duplicate metrics"
