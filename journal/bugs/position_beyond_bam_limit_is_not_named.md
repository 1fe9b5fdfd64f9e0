# A position beyond the limit of BAM was not named

Found by a tester (a model).

## Symptom

A position above 2^31 - 1 failed a job with only "cannot convert the SAM record of the read NAME to BAM".

## Cause

The encoder's own check shared the message of htslib's errors, which htslib explains on standard error. The check also omitted the mate's position and the template length.

## Fix

`CheckBamLimits` names the field, its value and the limit, before a record is written or sorted. SAM output with `--flagstat` has no limit.

## Test

`test_value_beyond_the_limit_of_bam_is_named`.
