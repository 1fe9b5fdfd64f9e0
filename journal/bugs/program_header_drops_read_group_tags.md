# `bwa mem -H` with the input's read groups dropped all RG tags

Found by a tester (a model), area `data`.

## Symptom

The header kept both read groups of a BAM input, but no record had its `RG` tag.

## Cause

Any `@RG` line of the program counted as another read group.

## Fix

If the program's header has an ID of the input, the tags stay. A read whose group it then lacks fails the job.

## Rejected

Adding the missing lines would give `bwa mem -R` with one of the input's IDs a header with unused samples.

## Test

`test_records_keep_read_groups_that_the_programs_header_repeats`.
