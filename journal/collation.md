# Collating aligned input

## Problem

A coordinate-sorted BAM or CRAM file has its mates far apart, and its order biases an aligner's estimate of the insert size.
`samtools collate | samtools fastq` on the submitting host would pass a whole genome through one host and one stream.

## Decisions

These follow from the design of the sort. No alternative was built or timed.

| Question | Choice | Rejected |
|---|---|---|
| Dividing the file | Each task guesses its first record, by the fields of a BAM record or the CRC of a CRAM container. The guess counts only if the previous task ends there, as for FASTQ scans. CRAM 2.1 has no CRC, so its tasks run one after another | An index, which a file can lack, and which does not divide the unmapped reads |
| The shuffle | The runs, slice tables and loss tracker of `--sort`, with FASTQ text as entries and CRC-64 of the name as key. Samples are odd and keys even, so no range divides a name | BAM records as entries, which would need a second htslib process for each range |
| Order | Key, name, read group, mate number and text, without the tags of the old alignment and with `RG` last, where CRAM puts it | The order of first appearance, which depends on the old positions |
| Reads without a mate | After all pairs of the lane | At their keys: bwa ends a batch at an even read count, so one such read would make later batches separate mates |
| What an alignment task reads | A collated range in the form of a spool. The task names the range, and gets its current file at each submission | Merging from the runs in each task, which reads a block of every run for a fifth as many reads |
| Which lanes | By the header and the first 32 MiB of records | All lanes, which would change the order of unaligned files. An exact test needs the whole file before the first task |

## With real aligners

Tests with bwa, minimap2, bowtie2, hisat2 and STAR, with URLs, `--sort` and `--detach` found two gaps.

| Gap | Choice | Rejected |
|---|---|---|
| A read without a mate failed a job with `{1}` and `{2}`, which STAR and hisat2 need for pairs | It gets a mate of one `N`. The encoder drops that mate's records, and unpairs the read's | A second command for single reads, which the user has not given. Copying the read unaligned. A mate of the read's length, which STAR's length filter would count against it |
| A sorted URL was refused with `--data-path submitter`, or without range requests | The submitting host copies it to a job file first | Decoding it as one stream there |

597,000 sorted reads, 3,000 of them without a mate, took 6.5 s to a sorted BAM in one run on 5 shared cores, and all had a primary record.
