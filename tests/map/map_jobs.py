"""Reference data, commands and oracles for the tests of `flockfork map`."""

import atexit
import dataclasses
import gzip
import json
import random
import shutil
import subprocess
import uuid
from pathlib import Path
from typing import Any

from local_pool import LocalPool, get_guest_path, wait_until

CLONE_COUNT = 3
READ_COUNT = 1200
READ_LENGTH = 100
FRAGMENT_LENGTH = 300

# For each aligner: its arguments, then those for single-end and for paired reads.
ALIGNERS = {
    "minimap2": ("minimap2 -t2 -ax sr REF/genome.mmi", "{}", "{1} {2}"),
    "bwa": ("bwa mem -t2 REF/genome.fa", "{}", "{1} {2}"),
    "bowtie2": ("bowtie2 -p2 --reorder -x REF/genome", "-U {}", "-1 {1} -2 {2}"),
    "hisat2": ("hisat2 -p2 --reorder --no-temp-splicesite -x REF/genome", "-U {}", "-1 {1} -2 {2}"),
    "STAR": ("STAR --genomeDir REF/star --outStd SAM --readFilesIn", "{}", "{1} {2}"),
    "kraken2": ("kraken2 --db REF/kraken", "{}", "--paired {1} {2}"),
}


def _generate_genome() -> list[str]:
    """Returns 200 contigs, so that the SAM header exceeds a stdio buffer, ten of them repeated."""
    generator = random.Random(1)
    contigs = ["".join(generator.choices("ACGT", k=500)) for _ in range(190)]
    return contigs + contigs[:10]


def generate_reads() -> tuple[list[str], ...]:
    """Returns the FASTQ records of the first and the second mates. Qualities start with '@'."""
    generator = random.Random(2)
    contigs = _generate_genome()
    mates: tuple[list[str], ...] = ([], [])
    for index in range(READ_COUNT):
        fragment = generator.choice(contigs)[generator.randrange(200):][:FRAGMENT_LENGTH]
        reverse_complement = fragment[::-1].translate(str.maketrans("ACGT", "TGCA"))
        for records, strand, suffix in zip(mates, (fragment, reverse_complement), "12"):
            quality = "@" + "I" * (READ_LENGTH - 1)
            records.append(f"@read{index}/{suffix}\n{strand[:READ_LENGTH]}\n+\n{quality}\n")
    return mates


def build_indexes(directory: Path) -> None:
    """Builds the index of each of ALIGNERS in `directory`."""
    (directory / "genome.fa").write_text(
        "".join(
            f">contig{index}|kraken:taxid|{2 + index % 2}\n{contig}\n"
            for index, contig in enumerate(_generate_genome())
        )
    )
    taxonomy = directory / "kraken" / "taxonomy"
    taxonomy.mkdir(parents=True)
    (taxonomy / "nodes.dmp").write_text(
        "".join(f"{taxon}\t|\t1\t|\tno rank\t|\n" for taxon in (1, 2, 3))
    )
    (taxonomy / "names.dmp").write_text(
        "".join(f"{taxon}\t|\ttaxon{taxon}\t|\t\t|\tscientific name\t|\n" for taxon in (1, 2, 3))
    )
    for command in (
        "minimap2 -x sr -d genome.mmi genome.fa",
        "bwa index genome.fa",
        "bowtie2-build genome.fa genome",
        "hisat2-build genome.fa genome",
        "STAR --runMode genomeGenerate --genomeDir star --genomeFastaFiles genome.fa"
        " --genomeSAindexNbases 7 --genomeChrBinNbits 9",
        "kraken2-build --db kraken --add-to-library genome.fa --no-masking",
        "kraken2-build --db kraken --build",
    ):
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def get_aligner_command(name: str, index_directory: Path, is_paired: bool = False) -> list[str]:
    common_arguments, single_arguments, paired_arguments = ALIGNERS[name]
    words = f"{common_arguments} {paired_arguments if is_paired else single_arguments}".split()
    return [word.replace("REF", str(index_directory)) for word in words]


@dataclasses.dataclass
class MapJob:
    """One run of `flockfork map` in its own working directory."""

    directory: Path
    command: list[str]
    mates: tuple[list[str], ...]  # The records of each input file.
    clone_count: int = CLONE_COUNT

    def __post_init__(self) -> None:
        self.directory.mkdir(exist_ok=True)
        self.output_path = self.directory / "output"
        # Tasks have no overlay there, which would hide their entries and its removal.
        self.gate_directory = Path(f"/run/flockfork-gate-{uuid.uuid4()}")
        # The names are the same for the gzip files here and the plain ones of standalone runs, so
        # that the command lines in their SAM headers are equal.
        self.input_names = [f"reads{index + 1}" for index in range(len(self.mates))]
        for name, records in zip(self.input_names, self.mates):
            (self.directory / name).write_bytes(gzip.compress("".join(records).encode()))

    def format_arguments(self, *options: str) -> list[str]:
        return [
            "map",
            f"--clones={self.clone_count}",
            "--output=output",
            "--report=report.json",
            "--fork-timeout-ms=60000",
            *(f"--input={name}" for name in self.input_names),
            *options,
            "--",
            *self.command,
        ]

    def run_map(
        self, pool: LocalPool, *options: str, check: bool = True
    ) -> subprocess.CompletedProcess[str]:
        return pool.run_command(*self.format_arguments(*options), cwd=self.directory, check=check)

    def run_wrapper(self, pool: LocalPool, *command: Any) -> subprocess.CompletedProcess[str]:
        """Runs `command`, which starts `flockfork map`, in the job's directory."""
        options: Any = {"cwd": self.directory, "env": pool.environment, "timeout": 120}
        return subprocess.run(command, capture_output=True, text=True, **options)

    def start_gated_map(
        self, pool: LocalPool, *options: str, **popen_options: Any
    ) -> subprocess.Popen[str]:
        """Starts a job whose tasks' processes wait at their exit until open_gate is called."""
        self.gate_directory.mkdir()
        atexit.register(shutil.rmtree, self.gate_directory, ignore_errors=True)
        environment = pool.environment | {
            "LD_PRELOAD": str(get_guest_path("libexit_gate.so")),
            "EXIT_GATE_DIRECTORY": str(self.gate_directory),
        }
        return pool.start_command(
            *self.format_arguments(*options), cwd=self.directory, env=environment, **popen_options
        )

    def wait_for_clones_at_gate(self, process: subprocess.Popen[str]) -> None:
        def have_all_clones_arrived() -> bool:
            assert process.poll() is None, process.communicate()
            return len(list(self.gate_directory.iterdir())) == self.clone_count

        wait_until(have_all_clones_arrived, timeout_seconds=120)

    def open_gate(self) -> None:
        shutil.rmtree(self.gate_directory.rename(f"{self.gate_directory}-open"))

    def read_report(self) -> Any:
        return json.loads((self.directory / "report.json").read_text())

    def read_task_record_counts(self) -> list[int]:
        record_counts = [row["record_count"] for row in self.read_report()["slices"]]
        assert len(record_counts) > 1, "the input was not cut"
        return record_counts

    def read_first_task_log(self, pool: LocalPool) -> str:
        """Returns the log of the clone that ran the first task."""
        report = self.read_report()
        clone_id = report["slices"][0]["clone_id"]
        return str(pool.run_command("logs", report["fork_id"], clone_id).stdout)

    def run_standalone(self, first_index: int = 0, record_count: int | None = None) -> list[str]:
        """Returns the output lines of the program alone on a range of the records."""
        directory = self.directory / "standalone"
        directory.mkdir(exist_ok=True)
        for name, records in zip(self.input_names, self.mates):
            (directory / name).write_text("".join(records[first_index:][:record_count]))
        paths = {"{}": "reads1", "{1}": "reads1", "{2}": "reads2"}
        command = [paths.get(word, word) for word in self.command]
        result = subprocess.run(command, cwd=directory, check=True, capture_output=True, text=True)
        return result.stdout.splitlines()

    def read_output_lines(self) -> list[str]:
        return self.output_path.read_text().splitlines()

    def assert_tasks_equal_standalone_runs(self) -> None:
        expected_lines = []
        next_index = 0
        for row in self.read_report()["slices"]:
            assert row["first_record_index"] == next_index and row["record_count"] > 0
            lines = self.run_standalone(next_index, row["record_count"])
            expected_lines += [line for line in lines if next_index == 0 or line[0] != "@"]
            next_index += row["record_count"]
        assert next_index == len(self.mates[0]) <= len(expected_lines)
        assert self.read_output_lines() == expected_lines

    def assert_no_output_remains(self) -> None:
        assert not self.output_path.exists()
        assert not list(self.directory.glob(".flockfork-map-*"))


def list_job_files(pool: LocalPool) -> list[Path]:
    """Returns the files that all jobs have in the hosts' data directories."""
    directories = [Path(pool.get_data_directory(row["host"])) for row in pool.read_json("hosts")]
    return [path for directory in directories for path in directory.glob("job-files/*/*")]
