# A result that was read across a restart of the daemon never counted as read

Found by a tester (a model), area `operator`, as `drain_waits_for_result_read_across_restart`.

**Symptom.** The parent read every byte, in two calls. `drain` still waited while it held its handle, and the fork never expired. No data was lost.

**Cause.** The ranges that the parent had read were only in the daemon's memory.

**Fix.** `ReadRanges` also writes them to `runtime_directory/handles`, which lasts as long as the parent can. The next daemon loads them. Counting any read that reaches the end was rejected, since it would
expire results of which only the tail was read.

**Cost.** One small write to the runtime directory for each read of an uncollected result. The file holds 1,024 ranges; a restart forgets further ones, which keeps their results.

**Test.** `test_reads_of_a_result_add_up_across_a_restart`, seen to fail on the old code.
