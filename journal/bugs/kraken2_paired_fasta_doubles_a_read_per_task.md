# kraken2 doubled the last pair of each FASTA task

**Found by** a tester (a model), area `map_programs`, with the script `kraken2_paired_fasta_doubles_a_read_per_task`.

**How it showed.** With `--paired` and FASTA, the last pair of every task had its bases twice.

**Cause.** `BatchSequenceReader::LoadBatch` of kraken2 2.1.2 appends its line buffer once more after the `getline` that
fails at the end of the input. A plain run has one such end, and a job has one for each task.

**Fix.** For that program, every task but the last ends with a blank line, which is harmless to repeat. The last keeps
kraken2's own defect, so the output equals a plain run's. A refusal would have ended a documented use. Task payloads
have a further field.

**Test.** `test_paired_fasta_of_kraken2_equals_a_plain_run` in `tests/pool/test_map_mergers.py`. Seen to fail with
0.4.0.
