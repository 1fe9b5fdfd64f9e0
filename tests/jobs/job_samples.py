"""Inputs for tests/jobs/mock_aligner.c, and their expected outputs."""

import random
import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

REFERENCE_LENGTH = 100_000_000  # In the header of the mock programs.
POSITIONS_OPTION = "--input-fmt-option=required_fields=0xe"  # A CRAM then needs no reference.


class Sample:
    """`commands` maps the index of a read to a command of the aligner.

    The job of a CRAM file also writes flag counts, and if it sorts, marks duplicates with metrics.
    """

    def __init__(
        self, output_path: Path, read_count: int = 100, commands: Mapping[int, str] | None = None
    ) -> None:
        self.output_path = output_path
        self.input_path = output_path.with_suffix(".fq")
        self.report_path = output_path.with_suffix(".json")
        self.is_sorted = output_path.suffix in (".bam", ".cram")
        self.is_cram = output_path.suffix == ".cram"
        self.reference_path = output_path.parent.with_name("genome.fa")  # Samples share it.
        if self.is_cram and not self.reference_path.exists():
            self.reference_path.write_bytes(b">chr1\n%s\n" % (b"ACGT" * (REFERENCE_LENGTH // 4)))
        self.positions = random.Random(output_path.name).sample(range(1, 10**7), read_count)
        headers = (
            f"@{position} {(commands or {}).get(index, '')}".strip()
            for index, position in enumerate(self.positions)
        )
        self.input_path.write_text("".join(f"{header}\nACGT\n+\nIIII\n" for header in headers))

    def get_index_path(self) -> Path:
        return Path(f"{self.output_path}{'.crai' if self.is_cram else '.bai'}")

    def get_statistics_paths(self) -> dict[str, Path]:
        """Returns the path for each option's name."""
        names = ["flagstat", *["duplicate-metrics"] * self.is_sorted] * self.is_cram
        return {name: Path(f"{self.output_path}.{name}") for name in names}

    def format_options(self) -> list[str]:
        return [
            f"--input={self.input_path}",
            f"--output={self.output_path}",
            f"--report={self.report_path}",
            "--allow-split-dependence",
            "--fork-timeout-ms=60000",
            *(["--sort"] if self.is_sorted else []),
            *([f"--reference={self.reference_path}"] if self.is_cram else []),
            *(["--mark-duplicates"] if self.is_cram and self.is_sorted else []),
            *(f"--{name}={path}" for name, path in self.get_statistics_paths().items()),
        ]

    def has_correct_output(self) -> bool:
        region = ["chr1"] if self.is_sorted else []  # It needs the index.
        command = ["samtools", "view", POSITIONS_OPTION, str(self.output_path), *region]
        lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        expected_positions = sorted(self.positions) if self.is_sorted else self.positions
        return [int(line.split("\t")[3]) for line in lines] == expected_positions

    def has_correct_statistics(self) -> bool:
        """Compares the flag counts and the metrics with the output, whose reads are single."""
        paths = self.get_statistics_paths()
        if not paths:
            return True
        flagstat = subprocess.check_output(["samtools", "flagstat", self.output_path], text=True)
        if paths["flagstat"].read_text() != flagstat:
            return False
        counts = re.findall(r"^(\d+) \+ 0 (?:in total|duplicates)", flagstat, re.MULTILINE)
        row = "\nUnknown Library\t{}\t0\t0\t0\t{}\t".format(*counts)
        return not self.is_sorted or row in paths["duplicate-metrics"].read_text()
