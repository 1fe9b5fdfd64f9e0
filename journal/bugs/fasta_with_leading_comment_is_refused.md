# An input with a leading comment was refused

Found by a tester (a model).

## Symptom

A FASTA file that starts with `# exported sequences` failed the job. minimap2 and bwa skip that line.

## Cause

The parser required a header as the first line that is not blank.

## Fix

It skips lines that start with `#` or `;` before the first record of each lane, in FASTQ too. A line with CR is not skipped, since it can be the whole file.

## Rejected

Skipping any text up to the first marker, as kseq does, would make a file of another format an empty input. Between FASTQ records, `#` can start the quality line of a corrupt record.

## Test

`test_comments_at_the_start_of_each_lane_are_skipped`, `RecordParserTest.SkipsOnlyLeadingComments`.
