# FASTQ of bgzip that was cut between two records gave only a warning

Found by a reviewer (a model), in the documents.

**Symptom.** A copy of a BGZF file ended after a block that ended with a record. `map` exited 0 without the remaining reads. Release 0.5.0 refused it.

**Cause.** [bcl2fastq writes no end marker](complete_bgzf_without_end_marker_is_refused.md), so FASTQ needed none.

**Fix.** The blocks tell the writers apart. bgzip's have at most 65,280 bytes and start inside records; bcl2fastq's have whole records and up to 65,494 bytes.
FASTQ with bgzip's blocks and no marker is refused if its last block is full, as FASTA is.

**What cannot be fixed.** If every block of the last range starts with a record, the truncated file has the bytes of a complete one from a writer like bcl2fastq.
The same holds for plain text that is cut between records, and for gzip that is cut between members. No reader can refuse those without refusing that complete file.

**Test.** `test_fastq_of_bgzip_that_is_cut_between_records_is_refused`.
