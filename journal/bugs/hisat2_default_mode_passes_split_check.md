# The split check passed programs whose dependence was inside its sample

Found by a tester (a model), area `map_programs` and `followup_map`. Scripts: `hisat2_default_mode_passes_split_check`,
`undeclared_sort_passes_split_check`, `timestamp_hides_a_column_from_split_check`, `split_check_ignores_merged_files`.

## Symptom

hisat2 with learned splice sites, `vsearch --sortbylength`, ordinals below a header with a time, and ordinals in STAR's
BAM file all gave status 0 and another output than a plain run.

## Cause

The check tested one cut that the job does not make, ignored the order of lines, ignored a varying field in all lines of
the same field count, and compared only standard output. A sample without output passed.

## Fix

- The parts end at the job's own cuts, and at the earlier cut. A known dependence passes only if the job's very tasks equal the whole input's run.
- An order that differs between whole and parts, and repeats in four runs, is refused. Threads give an order that varies. Reading `{1}` and then `{2}` stays allowed, as documented.
- A field that varies in at most 16 lines is ignored only in those.
- The sample's files go through the job's mergers and are compared.
- A program without output for the largest sample is refused, unless that is the whole input. Plain `grep` got vouched commands, so that a search for a rare read still runs.

Cost: about 10 tasks instead of 3, for the same records. A correct filter that selects nothing from the first 96,000
records now needs `--allow-split-dependence`.

## Test

In `tests/pool/test_map_split_check.py`, the tests from `test_program_that_sorts_is_refused` to
`test_merged_files_are_compared`. The first replaces a case that accepted `sort {}`. I saw the new cases fail with the
programs of 0.4.0.
