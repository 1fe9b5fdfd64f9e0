# Built-in profiles had wrong options

Found by a tester (a model), area `map_programs`. Scripts: `star_random_multimapper_order_is_vouched`,
`bowtie2_skip_gives_empty_output`, `decompression_option_is_removed_in_part`.

## Symptom

Status 0 with other primary positions for STAR's `--outMultimapperOrder Random`, no records for `bowtie2 --skip 150000`,
and `-f` in the `@RG` line for `--readFilesCommand zcat -f`.

## Cause

The first option was vouched for although its generator restarts in each task, the second was no known read limit, and
the third's pattern matched a prefix of its values.

## Fix

The new key `dependent_options` has `Random` and `--outSAMreadID Number`. The read limits of bowtie, bowtie2 and hisat2
include `-s`, bundled forms and abbreviations. The pattern word `FLAGS` matches all of an option's values or none. In
reading the other listed options I found none that depends on the cuts beyond what the documents name.

## Test

`VouchesForNothingElse` in `profile_evaluation_test.cc` (not run on the old code), and new cases of
`test_read_limit_beyond_every_sample_is_refused` and `test_aligner_accepts_its_command_for_gzip_files`. I saw the new
cases fail with the programs of 0.4.0.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
