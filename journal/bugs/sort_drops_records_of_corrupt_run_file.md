# A corrupt run file dropped records

**Found by** a tester (a model), area `followup_map`, with the script `sort_drops_records_of_corrupt_run_file`.

**How it showed.** One flipped bit dropped about 100 of 20,000 records, or changed one, with status 0.

**Cause.** Neither the block table nor the frames had a checksum, and nothing compared the merged records with the
tasks'.

**Fix.** Table entries and zstd frames have checksums. A mismatch reports the file as lost, so its tasks run again.
Independently, each range returns the sum of its records' hashes, and the job fails unless the total equals that of the
tasks. Cost: two hashes for each record in the merge; not measured.

**Test.** `test_corrupt_run_is_recomputed` in `tests/pool/test_map_sort.py`. Seen to fail with 0.4.0. Every sort test
passes through the final comparison, but none makes it fail.
