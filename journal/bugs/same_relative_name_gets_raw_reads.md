# A file with the input's relative path was replaced

Found by a tester (a model), area `pipelines`.

**Symptom.** A script aligned the untrimmed reads after `cd`, with status 0.

**Cause.** The spelling of the argument sufficed.

**Fix.** Before the fork point, an existing file with another inode and another absolute path is not the input.

**Test.** `test_file_with_the_relative_path_of_the_input_is_not_replaced`. Seen to fail on the old code.
