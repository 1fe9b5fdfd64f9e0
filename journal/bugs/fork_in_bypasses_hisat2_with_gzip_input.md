# `--fork-in` missed hisat2 for a gzip input

Found by a tester (a model), area `pipelines`.

**Symptom.** All reads were aligned on the submitting host, and the job failed.

**Cause.** The path keeps its suffix for the other processes, so the wrapper decompressed it into a FIFO.

**Fix.** The wrapper is restarted with a link that has no suffix. The `@PG` line shows that temporary path, as a plain
run shows the FIFO's.

**Test.** `test_hisat2_reads_gzip_input_with_fork_in`. Seen to fail on the old code.
