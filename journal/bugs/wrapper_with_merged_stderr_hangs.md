# `bowtie2 ... 2>&1` hung after the last task

Found by a tester (a model), area `map_programs`. Scripts: `wrapper_with_merged_stderr_hangs`.

## Symptom

The job stayed at 100%.

## Cause

The parent wrote the merged summary to descriptor 2, which like all duplicates of standard output is a full pipe from
the fork point on.

## Fix

Descriptor 2 stays as it is, and the parent always writes the summary. That also fixes two of the tester's leads: STAR
with `2>&1` could not fork, and the summary of `exec bowtie2-align-s 2>log` missed the log. For a third, `2> >(tee log)`,
bash's further descriptor of that pipe becomes a duplicate of descriptor 2. My first fix had the command append the summary
to the output, which cured only the hang.

## Test

`test_summary_follows_the_records_if_errors_go_to_the_output` and `test_script_can_redirect_standard_error`
 in `tests/pool/test_map_tasks.py`. I saw the new cases
fail with the programs of 0.4.0.
