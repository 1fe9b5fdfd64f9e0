# hisat2's `--repeat` gave other records than a plain run

Found by a tester (a model), area `clients`.

**Symptom.** With upstream's wrapper and a repeat index, `map` exited 0 with 6 `@SQ` lines instead of 3, and 544 other records. Without
`--repeat`, 15 of 15 cases were equal.

**Cause.** The wrapper's helper measures the first reads, and gets an empty file. So the aligner lacks `--read-lengths`, and loads other groups of the index.

**Fix.** The wrapper's `--repeat` is refused, and the message names the aligner's own option. Listing it in `dependent_options` was tried first, and
failed: that accepts an input that fits the sample, and all runs of the split check lack the lengths alike.

**Cost.** It is also refused where the wrapper measures nothing: with `--skip-read-lengths`, and in Debian's package.

**That fix was incomplete.** hisat2 uses a repeat index whenever it exists. With `--trim3 25` and without `--repeat`, a tester (a model) found 112 of 4,000 pairs
different. The refusal now depends on whether the aligner has `*.rep.1.ht2` open at its fork point, which covers every way of naming the index. The refusal of `--repeat` is deleted.

**Test.** `test_repeat_index_of_hisat2_needs_read_lengths`, with a repeat index of one group. It shows the refusal, not the difference, since Debian's wrapper measures nothing.
