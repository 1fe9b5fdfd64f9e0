# Text from before the fork point was repeated for each task

**Found by** testers (models) of the areas `map_data` and `map_programs`, with the scripts
`records_before_fork_repeat_in_each_task` and `wrapper_output_without_newline_is_repeated`.

**How it showed.** With BAM, `--sort` or `--read-group`, 10 records became 60. In any format, a wrapper's text without a
newline preceded every task, and with it bowtie2's header.

**Cause.** Every encoder got the parent's text and suppressed only its header lines. An incomplete last line was taken
for the start of each task's first line.

**Fix.** A plain run writes that text once, whoever wrote it, so no attribution to the wrapper is needed. Later tasks
use it only to find the end of their header. The start of a compressed stream is still repeated.

**Test.** `test_text_before_the_fork_point_appears_once` in `tests/pool/test_map_formats.py`. Seen to fail with 0.4.0.
