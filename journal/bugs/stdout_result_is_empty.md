# A standard output result was empty

Found by a tester (a model), area `limits`: `stdout_result_is_empty`.

**Symptom.** With `FF_FORK_STDOUT_IS_RESULT`, a clone committed nothing if it wrote to `/dev/stdout` that its parent had opened on `/dev/null`, or if descriptor 1 was closed.

**Cause.** Only duplicates of descriptor 1 lead to the result.

**Fix.** The capture refuses both. It cannot tell such a descriptor from one that is meant to discard output.

**Test.** `test_standard_output_that_would_miss_the_result_is_refused`.
