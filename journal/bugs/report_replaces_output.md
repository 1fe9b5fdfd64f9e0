# `--report` replaced the output, or failed after its commit

**Found by** a tester (a model), area `map_data`, with the scripts `report_replaces_output` and
`unwritable_report_fails_after_commit`.

**How it showed.** The report replaced the file behind `--output -`, or the index of `--sort`. A missing directory gave
status 1 with a new output file.

**Cause.** `CheckJobPaths` knew neither `-` nor the indexes, and the report was first opened after the commit.

**Fix.** The check compares all paths that the job writes or deletes, with `/dev/stdout` for `-`, and FIFOs too; so does
that of merged files. The report's path is tried before the job, and the report is durable before the first file is
replaced. Its `end` time therefore excludes the renames.

**Test.** `test_unusable_report_or_standard_output_fails_without_output` in `tests/pool/test_map.py`. Seen to fail with
0.4.0.
