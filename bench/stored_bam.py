"""Checks a BAM file in shared storage without copying it to this host."""

from concurrent.futures import ThreadPoolExecutor

from benchmark_pool import BenchmarkError, JsonObject
from plain_storage import PlainStorage, run_script
from sorted_job import THREAD_COUNT


def check_stored_bam(
    storage: PlainStorage, file_name: str, is_sorted: bool, reference: JsonObject
) -> int:
    """Returns the file's size. Bytes that `reference` lists as checked are not decoded again."""
    read_bam = storage.format_read_command(file_name)
    read_index = storage.format_read_command(f"{file_name}.bai") if is_sorted else "true"
    checksums = run_script(f"{read_bam} | cksum; {read_index} | cksum").decode()
    if checksums not in reference.setdefault("checked_files", []):
        # `samtools index` refuses a file that is not sorted.
        index_script = f"{read_bam} | samtools index -@{THREAD_COUNT} -o- -" * is_sorted
        digest_script = f"{read_bam} | samtools view -@{THREAD_COUNT} - | digest_records"
        with ThreadPoolExecutor() as executor:
            index, digests = executor.map(run_script, (index_script, digest_script))
        if index != run_script(read_index):
            raise BenchmarkError(f"the index of {file_name} differs from that of samtools index")
        digest = digests.decode().splitlines()[1 if is_sorted else 2]
        if digest != (expected := reference["digest" if is_sorted else "ordered_digest"]):
            raise BenchmarkError(f"{file_name} has the digest {digest}, expected {expected}")
        reference["checked_files"].append(checksums)
    return int(checksums.split()[1])
