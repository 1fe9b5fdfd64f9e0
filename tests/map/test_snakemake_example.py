"""examples/snakemake, with more concurrent samples than the pool can run."""

import os
import subprocess
from pathlib import Path

from local_pool import FLOCKFORK_PATH
from map_jobs import generate_reads, get_aligner_command

SNAKEFILE_PATH = Path(__file__).parents[2] / "examples" / "snakemake" / "Snakefile"
LANES = [(f"sample {index}", 1) for index in range(20)] + [("sample 0", 2)]


def test_every_sample_becomes_a_sorted_bam_file(create_pool, index_directory, tmp_path):
    def read_records(*command):
        output = subprocess.check_output(command, cwd=tmp_path, text=True)
        return [line.split("\t") for line in output.splitlines() if not line.startswith("@")]

    aligner_command = get_aligner_command("minimap2", index_directory, is_paired=True)
    mates = generate_reads()
    rows = ["sample,lane,fastq_1,fastq_2"]
    expected_records = {sample: [] for sample, _ in LANES}
    for index, (sample, lane) in enumerate(LANES):
        names = [f"{sample}_{lane}_{mate}.fq" for mate in (1, 2)]
        for name, reads in zip(names, mates):
            (tmp_path / name).write_text("".join(reads[index::len(LANES)]))
        rows.append(",".join([sample, str(lane), *names]))
        for record in read_records(*aligner_command[:-2], *names):
            expected_records[sample].append([*record[:11], f"RG:Z:{sample}.{lane}"])
    (tmp_path / "samples.csv").write_text("\r\n".join(rows), encoding="utf-8-sig")

    pool = create_pool(3, settings={"max_clone_count": 2})
    parent = pool.start_command("serve", "genome", "--", *aligner_command)
    assert parent.stdout.readline() == "ready\n"
    variables = {"PATH": f"{FLOCKFORK_PATH.parent}:{os.environ['PATH']}", "HOME": str(tmp_path)}
    command = ["snakemake", "--snakefile", SNAKEFILE_PATH, "-j20"]
    subprocess.run(command, cwd=tmp_path, env=pool.environment | variables, check=True, timeout=300)

    for sample, expected in expected_records.items():
        records = read_records("samtools", "view", f"aligned/{sample}.bam")
        assert sorted([*record[:11], record[-1]] for record in records) == sorted(expected)
        positions = [(int(record[2][6:].partition("|")[0]), int(record[3])) for record in records]
        assert positions == sorted(positions)
        index_rows = read_records("samtools", "idxstats", f"aligned/{sample}.bam")
        assert sum(int(row[2]) + int(row[3]) for row in index_rows) == len(expected)
