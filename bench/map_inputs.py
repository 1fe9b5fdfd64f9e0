"""Seeded genomes, minimap2 indexes and reads for map_benchmark.py. Existing files are reused."""

import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ReadKind:
    read_length: int
    has_realistic_qualities: bool
    compressor: str
    minimap2_preset: str
    file_count: int


READ_KINDS = {
    "constant": ReadKind(150, False, "gzip -1", "sr", 2),
    "realistic": ReadKind(150, True, "gzip -1", "sr", 2),
    "bgzip": ReadKind(150, True, "bgzip", "sr", 2),
    "long": ReadKind(10_000, True, "gzip -1", "map-hifi", 1),
}


def _run_script(script: str, directory: Path) -> None:
    subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=directory, check=True)


def generate_index(directory: Path, megabase_count: int, kind: ReadKind) -> Path:
    genome_name = f"genome-{megabase_count}"
    if not (directory / f"{genome_name}.fa").exists():
        script = f"generate_genome --megabases {megabase_count} >partial"
        _run_script(f"{script}; mv partial {genome_name}.fa", directory)
    index_path = directory / f"{genome_name}-{kind.minimap2_preset}.mmi"
    if not index_path.exists():
        script = f"minimap2 -v 1 -x {kind.minimap2_preset} -t $(nproc) -d partial {genome_name}.fa"
        _run_script(f"{script}; mv partial {index_path.name}", directory)
    return index_path


def generate_reads(
    directory: Path, megabase_count: int, kind_name: str, record_count: int
) -> list[Path]:
    """Returns the files of `record_count` records each. Needs the genome of generate_index."""
    kind = READ_KINDS[kind_name]
    prefix = f"reads-{megabase_count}-{kind_name}-{record_count}"
    paths = [directory / f"{prefix}-{index + 1}.fq.gz" for index in range(kind.file_count)]
    if paths[-1].exists():
        return paths
    lines = ["rm -f mate1 mate2", "mkfifo mate1 mate2"]
    for number in range(1, kind.file_count + 1):
        program = f"simulate_qualities {number}" if kind.has_realistic_qualities else "cat"
        lines.append(f"{program} <mate{number} | {kind.compressor} >partial{number} &")
    length = kind.read_length
    lines.append(
        f"wgsim -S 1 -N {record_count} -1 {length} -2 {length} -d {max(500, 2 * length)} -e 0.01"
        f" genome-{megabase_count}.fa mate1 {'mate2' if kind.file_count == 2 else '/dev/null'}"
        " >/dev/null; wait"
    )
    lines += [f"mv partial{index + 1} {path.name}" for index, path in enumerate(paths)]
    _run_script("\n".join(lines), directory)
    return paths


def generate_output_sample(index_path: Path, read_paths: list[Path], kind: ReadKind) -> Path:
    """Returns the SAM of the first 20 million bases or so."""
    sample_path = read_paths[0].with_suffix(".sam")
    if not sample_path.exists():
        line_count = 4 * (20_000_000 // kind.read_length // kind.file_count)
        inputs = " ".join(f"<(gzip -dc {path.name} | head -{line_count})" for path in read_paths)
        script = f"minimap2 -v 1 -ax {kind.minimap2_preset} {index_path.name} {inputs} >partial"
        _run_script(f"{script}; mv partial {sample_path.name}", index_path.parent)
    return sample_path
