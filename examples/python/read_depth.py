#!/usr/bin/python3
"""Computes the read coverage of a genome with mappy and NumPy, on clones.

    flockfork run -- python3 read_depth.py REFERENCE READS --clones 8

The aligner cannot be pickled, and it need not be: each clone inherits it.
"""

import argparse
import math

import mappy
import numpy
import numpy.typing

import flockfork

BIN_BASES = 10_000


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints the mean read depth of each contig.")
    parser.add_argument("reference", help="FASTA file or minimap2 index")
    parser.add_argument("reads", help="FASTQ or FASTA file")
    parser.add_argument("--clones", type=int, default=8, help="0 computes in this process")
    options = parser.parse_args()

    aligner = mappy.Aligner(options.reference, preset="sr")
    if not aligner:
        parser.error(f"cannot load the reference {options.reference}")
    reads = [bases for _, bases, _ in mappy.fastx_read(options.reads)]
    lengths = {name: len(aligner.seq(name)) for name in aligner.seq_names}
    bin_ends = numpy.cumsum([math.ceil(length / BIN_BASES) for length in lengths.values()])
    first_bins = dict(zip(lengths, [0, *bin_ends]))
    slice_count = max(options.clones, 1)

    def count_aligned_bases(slice_index: int) -> numpy.typing.NDArray[numpy.int64]:
        base_counts = numpy.zeros(bin_ends[-1], numpy.int64)
        begin, end = (len(reads) * index // slice_count for index in (slice_index, slice_index + 1))
        for bases in reads[begin:end]:
            for hit in aligner.map(bases):
                if hit.is_primary:
                    base_counts[first_bins[hit.ctg] + hit.r_st // BIN_BASES] += hit.r_en - hit.r_st
        return base_counts

    if options.clones == 0:
        base_counts = count_aligned_bases(0)
    else:
        slices = flockfork.map(count_aligned_bases, range(slice_count), clone_count=options.clones)
        base_counts = numpy.sum(slices, axis=0)

    print("contig\tmean_depth\tmax_bin_depth")
    for name, bins in zip(lengths, numpy.split(base_counts, bin_ends[:-1])):
        print(f"{name}\t{bins.sum() / lengths[name]:.3f}\t{bins.max() / BIN_BASES:.3f}")


if __name__ == "__main__":
    main()
