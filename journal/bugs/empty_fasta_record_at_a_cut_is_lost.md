# A FASTA record without bases was lost at a cut

**Found by** a tester (a model), area `map_programs`, with the script `empty_fasta_record_at_a_cut_is_lost`.

**How it showed.** kraken2 and hisat2 each lost 3 of 2,000 records. The tester also saw that nameless reads got ordinals
that restart in each task.

**Cause.** Both programs drop such a record at the end of their input.

**Fix.** No cut follows such a record in any input, which moves the cuts of these files. FASTQ keeps its cuts: a mate
file of only empty reads could not be cut at all. For bowtie2, hisat2 and kraken2, a nameless read after the first task
is refused.

**Test.** `test_fasta_records_without_bases_are_kept` and `test_reads_that_the_aligner_would_number_are_refused` in
`tests/pool/test_map_mergers.py`. Seen to fail with 0.4.0.
