# Complete files of bcl2fastq were refused as truncated

Found by a tester (a model).

**Symptom.** About 1% of bcl2fastq's files failed at the end of the job.

**Cause.** BGZF without an end marker counted as truncated if its last block had no room for another record. bcl2fastq never writes the marker, so that was chance.

**Fix.** FASTQ that ends with a whole record is complete, and the missing marker gives a warning. The test of the last block remains for FASTA, whose records have no visible end,
and for [FASTQ in bgzip's blocks](truncated_input_is_accepted.md).

**Test.** `test_fastq_in_full_bgzf_blocks_needs_no_end_marker`.
