# A time in a header still weakened the split check

Found by a tester (a model), area `review_map`. Scripts: `timestamp_makes_empty_sample_conclusive`,
`one_field_timestamp_hides_all_one_field_lines`.

## Symptom

With such a header, per-task ordinals of rare hits passed, and so did sorted lines of one field.

## Cause

A sample counted as informative by its raw text. A header line was identified by its constant fields, of which it had
none.

## Fix

Varying fields are ignored in that test too. A header line whose other fields match more than 16 lines is identified by
its text without digits, and is not ignored if that matches as many.

## Test

The cases of `test_time_in_header_hides_no_other_line`. I saw them fail before this change.
