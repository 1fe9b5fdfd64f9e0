"""Seeded genomes, minimap2 indexes and read pairs for the benchmarks of whole jobs.

Existing files are reused.
"""

import os
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DEFAULT_MEGABASE_COUNT = 663  # Gives a 3 GB index.
MATES = (1, 2)
MEMBER_COUNT = 8
ORDINARY_WGSIM_FLAGS = "-e 0.01"
HARD_WGSIM_FLAGS = "-e 0.01 -h -r 0.02 -R 1 -X 0.6"  # Indels double the alignment time.

# Bash scripts that join the gzip members "$@" on standard output. They delete each member early,
# since a full-size input fills half of a small disk.
_CONCATENATE = 'for member; do cat "$member"; rm "$member"; done'
_DECOMPRESS = f"{_CONCATENATE} | igzip -dc"
_INTERLEAVE = (
    r"""eval "paste -d '\n' $(printf '<(igzip -dc %s | paste - - - -) ' "$@")" | tr '\t' '\n'"""
)
_BGZIP = "bgzip -l 1 -@ 4"


@dataclass(frozen=True)
class ReadKind:
    join_script: str
    has_realistic_qualities: bool = False
    last_member_flags: str = ORDINARY_WGSIM_FLAGS


READ_KINDS = {
    "ordinary": ReadKind(_CONCATENATE),
    "single-member": ReadKind(f"{_DECOMPRESS} | gzip -1"),
    "realistic": ReadKind(_CONCATENATE, has_realistic_qualities=True),
    "hard-last": ReadKind(f"{_DECOMPRESS} | {_BGZIP}", last_member_flags=HARD_WGSIM_FLAGS),
    "hard-shuffled": ReadKind(f"{_INTERLEAVE} | {_BGZIP}", last_member_flags=HARD_WGSIM_FLAGS),
}


def _run_scripts(scripts: Iterable[str], directory: Path) -> None:
    def run_script(script: str) -> None:
        subprocess.run(["bash", "-euo", "pipefail", "-c", script], cwd=directory, check=True)

    with ThreadPoolExecutor(os.cpu_count()) as executor:
        list(executor.map(run_script, scripts))


def format_minimap2_command(index_path: Path, thread_count: int) -> list[str]:
    """Returns the job's command without its two input files."""
    return ["minimap2", "-v", "1", "-t", str(thread_count), "-ax", "sr", str(index_path)]


def generate_index(directory: Path, megabase_count: int, seed: int = 1) -> Path:
    name = f"genome-{megabase_count}" + (f"-seed{seed}" if seed != 1 else "")
    index_path = directory / f"{name}.mmi"
    if not index_path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        script = f"""
            generate_genome --megabases {megabase_count} --seed {seed} >{name}.fa
            minimap2 -v 1 -x sr -t $(nproc) -d {name}.partial {name}.fa
            mv {name}.partial {index_path.name}"""
        _run_scripts([script], directory)
    return index_path


def generate_reads(index_path: Path, kind_name: str, read_count: int, seed: int) -> list[Path]:
    """Returns two mate files that together hold `read_count` reads of 150 bases."""
    kind = READ_KINDS[kind_name]
    prefix = f"{index_path.stem}-{kind_name}-{read_count}-seed{seed}"
    paths = [index_path.with_name(f"{prefix}.{mate}.fq.gz") for mate in MATES]
    if all(path.exists() for path in paths):
        return paths

    def format_member_script(member_index: int) -> str:
        name = f"{prefix}.member{member_index}"
        member_seed = seed * MEMBER_COUNT + member_index
        is_last = member_index == MEMBER_COUNT - 1
        quality_filter = "cat"
        if kind.has_realistic_qualities:
            quality_filter = f"simulate_qualities {member_seed}$mate"
        return f"""
            for mate in 1 2; do
              rm -f {name}.$mate && mkfifo {name}.$mate
              {quality_filter} <{name}.$mate | gzip -1 >{name}.$mate.gz &
              pids[mate]=$!
            done
            wgsim -S {member_seed} -N {(read_count // 2 + member_index) // MEMBER_COUNT} \
              -1 150 -2 150 {kind.last_member_flags if is_last else ORDINARY_WGSIM_FLAGS} \
              {index_path.stem}.fa {name}.1 {name}.2 &>/dev/null
            for mate in 1 2; do wait ${{pids[mate]}}; rm {name}.$mate; done"""

    def format_join_script(mate: int, path: Path) -> str:
        return f"""
            set -- {prefix}.member?.{mate}.gz
            {kind.join_script} >{path.name}.partial
            rm -f "$@" && mv {path.name}.partial {path.name}"""

    _run_scripts(map(format_member_script, range(MEMBER_COUNT)), index_path.parent)
    _run_scripts(map(format_join_script, MATES, paths), index_path.parent)
    return paths
