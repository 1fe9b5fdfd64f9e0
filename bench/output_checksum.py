"""The consumer of every timed job's output."""

import subprocess
from typing import Any

from benchmark_pool import BenchmarkError

PIPE_BYTES = 1 << 20


def compute_record_checksum(process: subprocess.Popen[Any], has_header: bool = True) -> str:
    """Returns cksum's CRC and byte count of the SAM records that `process` writes.

    The header is left out because its last line, @PG, names the input files.
    """
    script = "sed -un '/^@PG/q'; exec cksum" if has_header else "exec cksum"
    checksum = subprocess.check_output(script, shell=True, stdin=process.stdout, text=True)
    if process.wait() != 0:
        raise BenchmarkError(f"{process.args!r} exited with status {process.returncode}")
    return checksum.strip()
