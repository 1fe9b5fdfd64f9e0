# A changed BAM input was not detected

**Found by** a tester (a model), area `followup_map`, with the script `bam_input_change_is_not_detected`.

**How it showed.** An overwritten lane gave the other file's reads with status 0.

**Cause.** The encoder reads the file itself, without the check of `RegularLane`.

**Fix.** The lane keeps its `RegularLane`, and runs that check at the end of the converted stream.

**Test.** `test_file_that_changes_during_the_job_is_refused` in `tests/pool/test_map_bam_input.py`. Seen to fail with
0.4.0.
