# A paired BAM file without the suffix `.bam` failed the job

**Found by** a tester (a model), area `map_data`, with the script `paired_bam_without_suffix_fails`.

**How it showed.** The same file worked as both inputs only under a name that ended in `.bam`.

**Cause.** Only that suffix made the program get substitute paths. Otherwise both placeholders named one file, and the
shim could not tell the mates apart.

**Fix.** The second input gets a substitute path whenever it is the same file as the first.

**Test.** `test_paired_file_without_a_suffix` in `tests/pool/test_map_bam_input.py`.
