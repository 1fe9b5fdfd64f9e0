# `ff_commit_result_file` failed for `O_DIRECT`

Found by a tester (a model), area `clients`.

**Symptom.** `-EINVAL` from the first read.

**Cause.** The buffer was not aligned.

**Fix.** It is aligned to 4,096 bytes.

**Test.** `test_result_file_can_have_o_direct`, seen to fail on the old code.
