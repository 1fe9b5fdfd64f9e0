# Reads without bases broke hisat2's `--un` and `--no-unal`

**Found by** a tester (a model), area `map_programs`, with the script `hisat2_empty_reads_break_read_extraction`.

**How it showed.** The job failed, or SAM records went into the FASTQ file with status 0.

**Cause.** With `--passthrough`, hisat2 writes an empty line for such a read, and `ExtractReads` skipped empty lines.

**Fix.** The line after a record is its read, also if it is empty. A plain run of hisat2 also drops the `@` of the next
read; if that read starts a task, it keeps it.

**Test.** `test_unaligned_reads_of_hisat2_can_lack_bases` in `tests/pool/test_map_mergers.py`. Seen to fail with 0.4.0.
