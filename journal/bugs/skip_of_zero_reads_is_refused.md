# `bowtie2 --skip 0` was refused

Found by a tester (a model), area `everyday`, as a regression since 0.4.0.

**Symptom.** The default value counted as a read limit once the input exceeded the largest sample.

**Cause.** The patterns of bowtie, bowtie2 and hisat2 ignored the option's value.

**Fix.** They exclude 0.

**Test.** `ProfileEvaluationTest.SkippingNoReadIsNoReadLimit`, which was not run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
