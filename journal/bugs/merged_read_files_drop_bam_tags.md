# Merged files of reads dropped the tags of a BAM input

Found by a tester (a model) of clients.

**Symptom.** With an unaligned BAM and `bowtie2 --no-unal --un-conc FILE`, the UMIs of 507 of 1,000 pairs were in no output, and `map` exited with status 0.
kraken2's `--output FILE` and `--classified-out`, and STAR's `--outReadsUnmapped`, lost them too.

**Cause.** The check for tags looked only at standard output, which was SAM or empty.

**Fix.** A task with tags fails if the job has files of `--un*` or `--al*`, or result files of kraken2. STAR's files of unmapped reads are refused for every BAM
input, like its SAM and BAM files, since its options can come from a parameter file and only the written file shows them.

Refusing only the reads that have no SAM record was rejected. The next step reads the FASTQ file, and `--output` can be `/dev/null`.

**Cost.** Such jobs need `samtools fastq` in front, or `samtools view -f` behind.

**Test.** `test_merged_file_of_reads_needs_an_input_without_tags`.
