"""Inputs for tests/jobs/mock_aligner.c, and their expected outputs."""

import random
import subprocess
from collections.abc import Mapping
from pathlib import Path


class Sample:
    """`commands` maps the index of a read to a command of the aligner."""

    def __init__(
        self, output_path: Path, read_count: int = 100, commands: Mapping[int, str] | None = None
    ) -> None:
        self.output_path = output_path
        self.input_path = output_path.with_suffix(".fq")
        self.report_path = output_path.with_suffix(".json")
        self.is_sorted = output_path.suffix == ".bam"
        self.positions = random.Random(output_path.name).sample(range(1, 10**7), read_count)
        headers = (
            f"@{position} {(commands or {}).get(index, '')}".strip()
            for index, position in enumerate(self.positions)
        )
        self.input_path.write_text("".join(f"{header}\nACGT\n+\nIIII\n" for header in headers))

    def format_options(self) -> list[str]:
        return [
            f"--input={self.input_path}",
            f"--output={self.output_path}",
            f"--report={self.report_path}",
            "--allow-split-dependence",
            "--fork-timeout-ms=60000",
            *(["--sort"] if self.is_sorted else []),
        ]

    def has_correct_output(self) -> bool:
        region = ["chr1"] if self.is_sorted else []  # It needs the index.
        command = ["samtools", "view", str(self.output_path), *region]
        lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
        expected_positions = sorted(self.positions) if self.is_sorted else self.positions
        return [int(line.split("\t")[3]) for line in lines] == expected_positions
