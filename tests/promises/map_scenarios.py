"""Draws jobs for `flockfork map` whose output is known in advance."""

import bz2
import gzip
import itertools
import lzma
import random
from dataclasses import dataclass, replace

from promises.requests import Request
from promises.scenarios import draw_log_uniform

READ_LENGTH = 150
GENOME_LENGTH = 100_000
MAX_SMALL_RECORD_COUNT = 100_000
LARGE_RECORD_COUNT = 220_000

# Copies its input. Its table is large enough to be mapped from a host's image. Each process
# verifies the table and then changes it, which no other process may see.
# In both scripts, an optional second argument is the time for which each task sleeps.
RESIDENT_SCRIPT = """
open(RANDOM, "<", "/dev/urandom") and read(RANDOM, $table, 20 << 20) and close(RANDOM) or die;
$checksum = unpack("%32N*", $table);
open(INPUT, "<", $ARGV[0]) or die;
print "wrong table\\n" if unpack("%32N*", $table) != $checksum;
vec($table, $_ << 20, 8) ^= 1 for 0 .. 19;
select(undef, undef, undef, $ARGV[1] // 0);
print while <INPUT>;
"""
RESIDENT_COMMAND = ("perl", "-e", RESIDENT_SCRIPT, "{}")

# Aligns read number n at a position that n determines. Many reads share each position.
POSITION_COUNT = 5003
POSITION_STEP = 1237
ALIGNER_SCRIPT = rf"""
open(INPUT, "<", $ARGV[0]) or die;
print "\@SQ\tSN:chr1\tLN:{GENOME_LENGTH}\n";
select(undef, undef, undef, $ARGV[1] // 0);
while (<INPUT> =~ /^>(read(\d+))/) {{
  $position = 1 + $2 * {POSITION_STEP} % {POSITION_COUNT};
  chomp($bases = <INPUT>);
  print "$1\t0\tchr1\t$position\t60\t{READ_LENGTH}M\t*\t0\t0\t$bases\t*\n";
}}
"""


@dataclass(frozen=True)
class MapScenario:
    inputs: list[list[bytes]]  # The stored bytes of each lane, for one input or two mates.
    options: list[str]
    command: list[str]
    is_piped: bool
    expected_output: bytes
    is_bam: bool = False  # expected_output then has its records as SAM.
    uid: int = 0
    marks_duplicates: bool = False
    reference: bytes = b""  # If not empty, the output is CRAM instead of BAM.

    def get_suffix(self) -> str:
        return ".cram" if self.reference else ".bam" if self.is_bam else ""

    def get_request(self) -> Request:
        """Returns the request of a job that states only its number of clones."""
        (option,) = (option for option in self.options if option.startswith("--clones="))
        return Request(self.uid, clone_count=int(option.removeprefix("--clones=")))

    def apply_request(self, request: Request) -> "MapScenario":
        options = [option for option in self.options if not option.startswith("--clones=")]
        return replace(self, options=options + request.format_map_options(), uid=request.uid)


def draw_map_scenario(generator: random.Random, max_clone_count: int) -> MapScenario:
    """The program copies one FASTA file, or joins the lines of two."""
    record_count = round(draw_log_uniform(generator, 1, MAX_SMALL_RECORD_COUNT))
    if generator.random() < 0.1:
        record_count = LARGE_RECORD_COUNT
    files = [draw_lines(generator, record_count) for _ in range(generator.choice([1, 1, 2]))]
    options = [f"--clones={generator.randint(1, max_clone_count)}"]
    generator.randrange(3)  # Without this draw, each recorded seed would give another history.
    return MapScenario(
        inputs=[[encode_lines(generator, lines)] for lines in files],
        options=options,
        command=["sed", "-n", "p", "{}"] if len(files) == 1 else ["paste", "{1}", "{2}"],
        is_piped=generator.random() < 0.4,
        expected_output=b"".join(b"\t".join(row) + b"\n" for row in zip(*files, strict=True)),
    )


def draw_resident_scenario(
    generator: random.Random, parent_name: str, max_clone_count: int
) -> MapScenario:
    """A job in several lanes, for a resident parent that runs RESIDENT_COMMAND."""
    lanes = [
        draw_lines(generator, round(draw_log_uniform(generator, 1, MAX_SMALL_RECORD_COUNT / 2)))
        for _ in range(generator.randint(1, 4))
    ]
    return MapScenario(
        inputs=[[_encode_lane(generator, lines) for lines in lanes]],
        # The split check would turn a wrong output into a failure, which a fault excuses.
        options=[
            f"--parent={parent_name}",
            f"--clones={generator.randint(1, max_clone_count)}",
            "--allow-split-dependence",
        ],
        command=[],
        is_piped=generator.random() < 0.4,
        expected_output=b"".join(line + b"\n" for line in itertools.chain(*lanes)),
    )


def draw_sort_scenario(generator: random.Random, max_clone_count: int) -> MapScenario:
    """The output is sorted by position, and reads of one position keep their order."""
    record_count = round(draw_log_uniform(generator, 1000, LARGE_RECORD_COUNT))
    lines = draw_lines(generator, record_count)
    order = sorted((1 + i * POSITION_STEP % POSITION_COUNT, i) for i in range(record_count))
    row = b"read%d\t0\tchr1\t%d\t60\t%dM\t*\t0\t0\t%s\t*\n"
    return MapScenario(
        inputs=[[encode_lines(generator, lines)]],
        options=[f"--clones={generator.randint(1, max_clone_count)}", "--sort"],
        command=["perl", "-e", ALIGNER_SCRIPT, "{}"],
        is_piped=False,
        expected_output=b"".join(
            row % (index, position, READ_LENGTH, lines[2 * index + 1]) for position, index in order
        ),
        is_bam=True,
    )


def _encode_lane(generator: random.Random, lines: list[bytes]) -> bytes:
    match generator.randrange(4):
        case 0:
            return bz2.compress(b"\n".join(lines), compresslevel=1)
        case 1:
            return lzma.compress(b"\n".join(lines), preset=0)
        case _:
            return encode_lines(generator, lines)


def draw_lines(generator: random.Random, record_count: int) -> list[bytes]:
    genome = bytes(generator.choices(b"ACGT", k=GENOME_LENGTH + READ_LENGTH))
    lines = []
    for index, offset in enumerate(generator.choices(range(GENOME_LENGTH), k=record_count)):
        lines += [b">read%d" % index, genome[offset : offset + READ_LENGTH]]
    return lines


def encode_lines(generator: random.Random, lines: list[bytes]) -> bytes:
    """Chooses among forms that docs/map.md declares equivalent."""
    line_end = generator.choice([b"\n", b"\n", b"\r\n"])
    text = line_end.join(lines) + line_end * generator.choice([0, 1, 1, 3])
    member_count = generator.choice([0, 0, 1, 5])
    if member_count == 0:
        return text
    member_size = len(text) // member_count + 1
    members = [text[offset : offset + member_size] for offset in range(0, len(text), member_size)]
    return b"".join(gzip.compress(member, compresslevel=1) for member in members)
