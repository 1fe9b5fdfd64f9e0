# `bowtie2 ... 2>&1` hung after the last task

Found by a tester (a model), area `map_programs`. Scripts: `wrapper_with_merged_stderr_hangs`.

## Symptom

The job stayed at 100%.

## Cause

The parent wrote the merged summary to descriptor 2, which like all duplicates of standard output is a full pipe from
the fork point on.

## Fix

In that case the command appends the summary to the program's output itself.

## Test

`test_summary_follows_the_records_if_errors_go_to_the_output` in `tests/pool/test_map_tasks.py`. I saw the new cases
fail with the programs of 0.4.0.
