# A build of bwa without a known counter gave other positions with status 0

Found by a reviewer (a model), in the documents.

**Symptom.** If the [counter of reads](../bwa-read-numbers.md) was not found, `map` printed one line, and reads with equally good positions differed from a plain run.

**Cause.** That was the fallback to the behaviour of 0.5.0. A sample task that failed for another reason led to it too.

**Fix.** Such a job is refused before its first task, unless it has `--allow-split-dependence`, like other programs whose result depends on the cuts.

**Cost.** bwa-mem2, which has no package and has never been run, may need that option.

**Test.** `test_build_without_the_counter_needs_permission`.
