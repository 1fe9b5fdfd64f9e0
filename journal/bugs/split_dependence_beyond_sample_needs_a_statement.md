# A read limit beyond the sample gave a wrong output with status 0

Found by a tester (a model).

**Symptom.** `awk 'NR <= ENVIRON["LINE_LIMIT"]'` with a limit of 40,000 wrote all 80,000 lines.

**Cause.** A command without a profile ran if a sample showed no dependence, and the sample grew only beyond the numbers in arguments and scripts.

**Fix.** Such a command needs `--assume-independent`; see [the decision](../map-split-check.md#the-default-no-longer-guesses).

**Test.** `test_dependence_beyond_the_sample_is_refused`.
