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

STAR writes its SAM header before the fork
point, so the command can restore the user's arguments in the header of standard output.

A first job's merged `SJ.out.tab`, given to a second job, reproduces the records of `--twopassMode Basic`.

## Scripts and resident parents

The first version selected the mergers by the command's first word, because the arguments must change before STAR starts.
Behind `sh -c` or `--parent`, STAR then exited with status 0 and without junctions or counts.

| Option | Outcome |
|---|---|
| Search the command for the aligner's name | Not built. It cannot see into a script file |
| Interpose `execve` | Not built. `system` and `posix_spawn` call it inside glibc |
| The shim asks for its process's arguments at the start, and executes it again if they differ | Chosen. Only a process that gets the input asks, so a script's other runs of STAR keep their filters |

The plan combines the rewrites of the forked process and its ancestors. It contains the chromosome names and the taxonomy's
tree, since the submitting host of a resident parent may lack the index.

All jobs of a resident parent have the same arguments. A default prefix from the name of `--output` would separate them,
but pipelines expect a plain run's names, and `--output /dev/null` has none. Refusing an existing file would fail the second
sample of a user who reads only the SAM output. So an earlier file is renamed, and only a concurrent writer is refused.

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
host and never see a task's output, so `flockfork-encode` applies that filter on the clones' hosts. At first the command
did, which excluded BAM output and compressed all extracted reads on the submitting host.

The mergers' CPU time is not measured. They run on one thread at a time, and `ReadsPerGene.out.tab` costs one line for
each gene and task.
