# A failure of bwa was blamed on the numbers of reads

Found by a tester (a model).

## Symptom

If bwa failed on the first reads, the error began with "each task numbers its reads from 0" and advised `--allow-split-dependence`.

## Cause

`ReadNumberer` took every failure of its sample for a failure of the numbering.

## Fix

After a failure it runs the sample once more, without numbering. If that fails too, its error is the job's.

## Test

`test_failure_of_bwa_is_not_blamed_on_numbering`.
