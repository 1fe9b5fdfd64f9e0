# A result was empty if the parent had both ends of its standard output

Found by a tester (a model), area `core`.

**Symptom.** With `FF_FORK_STDOUT_IS_RESULT`, after a launcher had left the pipe's read end open, the clone succeeded with a result of 0 bytes,
or blocked at the pipe's capacity.

**Cause.** A pipe or socket pair with both ends in the process is recreated, so descriptor 1 was not connected to the result.

**Fix.** Such a fork is refused. Connecting descriptor 1 instead would starve a thread that reads the other end.

**Remaining.** The tester saw an empty result also if descriptor 1 is closed, where the clone's writes fail, and for a stream that opened
`/dev/stdout` before the fork while that was `/dev/null`, which is a descriptor of `/dev/null`. Neither was changed.

**Test.** Both cases of `test_standard_output_that_the_parent_reads_is_refused_as_the_result` were seen to fail on the old code.
