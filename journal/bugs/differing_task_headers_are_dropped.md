# Tasks' headers were dropped without a comparison

**Found by** testers (models) of the areas `map_data` and `map_programs`, with the scripts
`bam_records_on_wrong_chromosome`, `first_task_header_lacks_references` and `differing_task_headers_are_dropped`.

**How it showed.** blastn declares only the references with a hit, in the order of their first hits. With status 0, the
SAM header lacked references, and 802 of 1,000 BAM records were on another chromosome. The header was lost altogether if
the first task wrote nothing.

**Cause.** Each task's records were numbered by its own header, and only the first header was kept.

**Fix.** Every task's header reaches the command, for encoded output as a trailer (`TaskSummary`), and `CheckTaskHeader`
compares it with the output's, also for tasks that `--sort` recomputes and for STAR's `Aligned.out.sam`. `@SQ` and `@RG`
lines must be among the output's, for BAM at the same index. Equality of whole headers was rejected: it would refuse
timestamps, and blastn's SAM output where it is right. A union of the headers would need the whole output to be held
back. The header comes from the first task with any output. Costs: the encoder's output format changes, and a header
that tasks write after the fork point now travels with each of them.

**Test.** `test_task_with_another_header_fails_job` and `test_header_is_kept_if_first_task_writes_nothing` in
`tests/pool/test_map_formats.py`. Seen to fail with 0.4.0.
