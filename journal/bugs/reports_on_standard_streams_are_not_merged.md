# Reports on standard streams were not merged

**Found by** a tester (a model), area `map_programs`, with the script `reports_on_standard_streams_are_not_merged`.

**How it showed.** `kraken2 --report /dev/stderr` gave no report, and `hisat2 --summary-file /dev/stdout` one summary
for each task.

**Cause.** The guard passes devices and descriptors through, so the merger got nothing.

**Fix.** Such a path is refused before the index is loaded, also behind a link. `/dev/null` stays valid, and so does
standard output for a file that is only concatenated.

**Test.** Two cases of `test_file_without_a_merger_is_refused` in `tests/pool/test_map_mergers.py`. Seen to fail with
0.4.0.
