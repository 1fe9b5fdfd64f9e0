# `--read-group` missed STAR's merged alignments

**Found by** a tester (a model), area `connectors`, with the script `read_group_is_missing_from_merged_alignments`.

**How it showed.** `Aligned.toTranscriptome.out.bam` kept STAR's read group, with status 0.

**Cause.** The option applies to standard output only.

**Fix.** The job fails at the first task with a merged SAM or BAM file, and names `--outSAMattrRGline`. Rewriting those
files would recompress them on the submitting host.

**Test.** `test_read_group_is_refused_for_a_merged_alignment_file` in `tests/pool/test_map_mergers.py`. Seen to fail
with 0.4.0.
