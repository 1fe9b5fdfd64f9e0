"""The consumer of every timed job's output."""

import functools
import subprocess
from collections.abc import Iterable
from typing import Any

from benchmark_pool import BenchmarkError

PIPE_BYTES = 1 << 20
CRC_POLYNOMIAL = 0x104C11DB7  # Of POSIX cksum. It is primitive, so x has the order CRC_MASK.
CRC_MASK = 0xFFFFFFFF


def compute_record_checksum(process: subprocess.Popen[Any], has_header: bool = True) -> str:
    """Returns cksum's CRC and byte count of the SAM records that `process` writes.

    The header is left out because its last line, @PG, names the input files.
    """
    script = "sed -un '/^@PG/q'; exec cksum" if has_header else "exec cksum"
    checksum = subprocess.check_output(script, shell=True, stdin=process.stdout, text=True)
    if process.wait() != 0:
        raise BenchmarkError(f"{process.args!r} exited with status {process.returncode}")
    return checksum.strip()


def _multiply_polynomials(left: int, right: int) -> int:
    product = 0
    for bit_index in reversed(range(32)):
        product = product << 1 ^ (product >> 31) * CRC_POLYNOMIAL ^ (right >> bit_index & 1) * left
    return product


@functools.cache
def _compute_shift_factor(byte_count: int) -> int:
    """Returns x^(8 * byte_count) modulo CRC_POLYNOMIAL. `byte_count` can be negative."""
    factor = 1
    for digit in format(8 * byte_count % CRC_MASK, "b"):
        factor = _multiply_polynomials(_multiply_polynomials(factor, factor), 1 << int(digit))
    return factor


def _shift_crc(crc: int, byte_count: int) -> int:
    return _multiply_polynomials(crc, _compute_shift_factor(byte_count))


def _encode_length(byte_count: int) -> bytes:
    return byte_count.to_bytes(8, "little").rstrip(b"\0")


def _finalize_crc(crc: int, byte_count: int) -> int:
    for length_byte in _encode_length(byte_count):
        crc = _shift_crc(crc ^ length_byte << 24, 1)
    return crc ^ CRC_MASK


def combine_checksums(checksums: Iterable[str]) -> str:
    """Returns the checksum of the concatenation of the outputs that have `checksums`."""
    total_crc = total_byte_count = 0
    for checksum in checksums:
        final_crc, byte_count = map(int, checksum.split())
        crc = _shift_crc(final_crc ^ _finalize_crc(0, byte_count), -len(_encode_length(byte_count)))
        total_crc = _shift_crc(total_crc, byte_count) ^ crc
        total_byte_count += byte_count
    return f"{_finalize_crc(total_crc, total_byte_count)} {total_byte_count}"
