"""The sorted BAM files of job_benchmark.py: their floor, their checks, and `samtools sort`."""

import os
import subprocess
from pathlib import Path
from typing import Any

from benchmark_pool import BenchmarkError, JsonObject
from output_checksum import PIPE_BYTES
from peer_server import wait_for_success

THREAD_COUNT = os.cpu_count() or 1
SORT_MEMORY_FRACTION = 0.6  # The rest caches the inputs and holds the parent.


def get_index_path(bam_path: Path) -> Path:
    return bam_path.with_suffix(".bam.bai")


def compute_record_digests(process: subprocess.Popen[Any]) -> list[str]:
    """Returns the checksum and the unordered and ordered digests of the SAM from `process`."""
    lines = subprocess.check_output(["digest_records"], stdin=process.stdout, text=True)
    wait_for_success([process])
    return lines.splitlines()


def run_samtools_sort(process: subprocess.Popen[Any], bam_path: Path) -> JsonObject:
    """Sorts and indexes the SAM that `process` writes, at htslib's default level as --sort does."""
    memory_bytes = SORT_MEMORY_FRACTION * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    command = [
        *("samtools", "sort", "--no-PG", "--write-index", f"-@{THREAD_COUNT}"),
        *(f"-m{int(memory_bytes / THREAD_COUNT)}", f"-T{bam_path}"),
        f"-o{bam_path}##idx##{get_index_path(bam_path)}",
    ]
    subprocess.run(command, stdin=process.stdout, check=True)
    return {}


def describe_sorted_job(figures: JsonObject, bam_path: Path, reference: JsonObject) -> JsonObject:
    """Returns the file's checksum, the floor, and the phases of the job that has `figures`."""
    # Direct reads keep the file from evicting the next job's inputs.
    script = 'for path; do dd if="$path" iflag=direct bs=16M status=none; done | cksum'
    paths = map(str, (bam_path, get_index_path(bam_path)))
    command = ["bash", "-eo", "pipefail", "-c", script, "-", *paths]
    times = figures["report"]["elapsed_seconds"]
    result: JsonObject = {
        "file_bytes": bam_path.stat().st_size,
        "file_checksum": subprocess.check_output(command, text=True).strip(),
        "phase_seconds": {
            "start": times["first_task"],
            "align": times["last_commit"] - times["first_task"],
            "gather": times["merge_end"] - times["last_commit"],
            "finish": figures["job_seconds"] - times["merge_end"],
        },
    }
    if floors := reference.get("floor_seconds"):
        link_rate = reference["compressed_output_bytes"] / floors["output"]
        floors = {"compute": floors["compute"], "link": result["file_bytes"] / link_rate}
        result["floor_seconds"] = floors
        result["floor_ratio"] = figures["job_seconds"] / sum(floors.values())
    return result


def _digest_bam(bam_path: Path) -> list[str]:
    command = ["samtools", "view", f"-@{THREAD_COUNT}", str(bam_path)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=PIPE_BYTES) as process:
        return compute_record_digests(process)


def check_sorted_bam(bam_path: Path, samtools_path: Path, expected_digest: str) -> JsonObject:
    """Checks the records, order and index, also against `samtools_path` if that file exists."""
    subprocess.run(["samtools", "quickcheck", bam_path], check=True)
    # `samtools index` refuses a file that is not sorted.
    index = subprocess.check_output(["samtools", "index", f"-@{THREAD_COUNT}", "-o-", bam_path])
    if index != get_index_path(bam_path).read_bytes():
        raise BenchmarkError(f"the index of {bam_path} differs from that of samtools index")
    checksum, digest, _ = _digest_bam(bam_path)
    if digest != expected_digest:
        raise BenchmarkError(f"{bam_path} has the digest {digest}, expected {expected_digest}")
    if not samtools_path.exists():
        return {"digest": digest}
    if checksum != _digest_bam(samtools_path)[0]:
        raise BenchmarkError(f"the records of {bam_path} and {samtools_path} differ in order")
    return {"digest": digest, "size_ratio": bam_path.stat().st_size / samtools_path.stat().st_size}
