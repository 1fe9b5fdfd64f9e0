# Merging the aligners' files

## Problem

RNA-seq and metagenomics pipelines read junctions, gene counts, reports and summaries. `flockfork map` left one of
each for every task, which is thousands for one sample. The goal is the file of a plain run, at its path, without an option.

## Junctions

STAR filters `SJ.out.tab` by read counts, the longest overhang, intron length and the distance to other junctions that
passed. A task holds a small part of the reads, so it drops junctions that the totals keep, and keeps some that a
neighbor in another task excludes.

| Option | Outcome |
|---|---|
| Sum the tasks' filtered files | Wrong in both directions, as above |
| Derive the junctions from the SAM records | Not built. It parses all output on the submitting host, needs the motifs, and fails with `--outSAMtype None` |
| Disable the filters in STAR's arguments, and apply them to the sums | Chosen. The file equals a plain run's with three sets of filters in `test_map_mergers.py` |

The arguments must change before STAR starts, so the mergers are selected by the command and not by the forked
process, as profiles are. That is why scripts and resident parents get none. STAR writes its SAM header before the fork
point, so the command can restore the user's arguments in the header of standard output.

A first job's merged `SJ.out.tab`, given to a second job, reproduces the records of `--twopassMode Basic`.

## kraken2's report

The rows of the tasks' reports contain the tree, so they seemed sufficient. They do not determine the order: kraken2 sorts
the children of a taxon with `std::sort`, which reorders ties among more than 16 elements, and children without reads take
part. The merger reads the children from `taxo.k2d` and sorts the same list. The test taxonomy has 40 species in each genus.
Distinct minimizer counts come from HyperLogLog sketches, which kraken2 does not write, so they cannot be merged.

## Log.final.out

STAR prints its average lengths and rates per base rounded, and without numerators. The merger weights them by read
counts. Exact values would need every alignment on the submitting host.

## Unaligned reads

The wrapper scripts of bowtie2 and hisat2 implement `--un` as a filter behind `--passthrough`. They stay on the parent's
host and never see a task's output, so the command applies that filter. This excludes output that the clones' hosts
encode. Moving the filter into the encoder would lift that limit.

The mergers' CPU time is not measured. They run on one thread at a time, and `ReadsPerGene.out.tab` costs one line for
each gene and task.
