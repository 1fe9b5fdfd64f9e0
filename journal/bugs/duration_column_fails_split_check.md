# A column of durations was refused at random

Found by a tester (a model), area `review_map`. Scripts: `duration_column_fails_split_check`.

## Symptom

A regression of this release: a per-read time that is mostly 0 failed the split check in 8 of 15 jobs.

## Cause

A field that varied in at most 16 lines counted as a header's, and was ignored only there.

## Fix

A line counts as a header line only if the second task's own output has it too. A field that varies in any other line is
ignored in all like it, as in 0.4.0.

## Test

`test_field_that_varies_in_one_record_is_ignored_in_all` in `tests/pool/test_map_split_check.py`, which I saw fail
before the change.
