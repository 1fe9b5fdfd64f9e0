# hisat2's files of reads differed around reads without bases

Found by a tester (a model), area `limits`.

## Symptom

In FASTA, the file of `--un` lacked the empty line of each such read. In FASTQ, it had an `@` after a cut that a plain
run omits.

## Cause

hisat2 copies a read's text. The tasks had no blank lines, and its FASTQ parser loses the `@` of a read that follows an
empty one, but not at the start of its input.

## Fix

A FASTA read without bases keeps its empty line. If the plan has files of reads, no FASTQ task ends with an empty read,
as was already the rule for FASTA.

## Cost

The job now reproduces hisat2's missing `@` everywhere. A run of empty reads stays in one task.

## Test

`test_hisat2_copies_reads_around_those_without_bases`.
