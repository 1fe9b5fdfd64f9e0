#!/usr/bin/python3
"""Calls variants with bcftools on all cores of many hosts, one region at a time.

    flockfork run -- python3 call_variants.py REFERENCE ALIGNMENTS --clones 8 > variants.vcf

REFERENCE needs its .fai file, and ALIGNMENTS its index. Only this host needs the files.
"""

import argparse
import subprocess
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import flockfork


def list_regions(reference_path: str, region_bases: int) -> Iterator[str]:
    for line in Path(f"{reference_path}.fai").read_text().splitlines():
        name, length, *_ = line.split("\t")
        for start in range(0, int(length), region_bases):
            yield f"{name}\t{start + 1}\t{start + region_bases}\n"


def call_region(reference_path: str, alignments_path: str, region: str) -> list[bytes]:
    """Returns the lines of a VCF file."""
    # Unlike --regions, a file of regions permits any character in a contig's name.
    script = """
        bcftools mpileup --no-version -Ou -f "$0" --regions-file <(printf %s "$2") "$1" |
            bcftools call --no-version --multiallelic-caller --variants-only"""
    command = ["bash", "-o", "pipefail", "-c", script, reference_path, alignments_path, region]
    return subprocess.check_output(command).splitlines(keepends=True)


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints the variants of a sample as VCF.")
    parser.add_argument("reference", help="FASTA file")
    parser.add_argument("alignments", help="sorted BAM or CRAM file")
    parser.add_argument("--clones", type=int, default=8)
    parser.add_argument("--region-bases", type=int, default=1_000_000)
    options = parser.parse_args()

    regions = list_regions(options.reference, options.region_bases)
    call_item = partial(call_region, options.reference, options.alignments)
    for index, lines in enumerate(flockfork.imap(call_item, regions, options.clones)):
        sys.stdout.buffer.writelines(line for line in lines if index == 0 or line[:1] != b"#")


if __name__ == "__main__":
    main()
