# hisat2's `--repeat` gave other records than a plain run

Found by a tester (a model), area `clients`.

**Symptom.** With upstream's wrapper and a repeat index, `map` exited 0 with 6 `@SQ` lines instead of 3, and 544 other records. Without
`--repeat`, 15 of 15 cases were equal.

**Cause.** The wrapper's helper measures the first reads, and gets an empty file. So the aligner lacks `--read-lengths`, and loads other groups of the index.

**Fix.** The wrapper's `--repeat` is refused, and the message names the aligner's own option. Listing it in `dependent_options` was tried first, and
failed: that accepts an input that fits the sample, and all runs of the split check lack the lengths alike.

**Cost.** It is also refused where the wrapper measures nothing: with `--skip-read-lengths`, and in Debian's package.

**Test.** The hisat2 case of `test_split_dependent_aligner_argument_is_refused`, seen to fail on the old code.
A tester (a model), area `rmap`, found that the abbreviation `--repea` passed, which is a further case, and that the advice gives the wrapper's output.
