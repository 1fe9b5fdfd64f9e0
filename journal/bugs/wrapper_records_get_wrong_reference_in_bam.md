# A wrapper's records got another reference in BAM

**Found by** a tester (a model), area `map_data`, with the script `wrapper_records_get_wrong_reference_in_bam`.

**How it showed.** Records that a wrapper wrote after the program were stored on `ref` instead of `spike`, and valid
ones without a header failed the job.

**Cause.** `WriteTrailer` encoded them without the output's header.

**Fix.** They are encoded under the output's header. A header of their own must pass `CheckTaskHeader`.

**Test.** `test_records_of_wrapper_use_the_header_of_the_output` in `tests/pool/test_map_formats.py`. Seen to fail with
0.4.0.
